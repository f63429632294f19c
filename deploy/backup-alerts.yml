# Prometheus alert rules for `picket backup run`. See docs/backup.md.
groups:
  - name: picket-backup
    rules:
      - alert: PicketBackupLags
        expr: picket_backup_lag_seconds > 3600
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The backup of {{ $labels.instance }} may lack the commits of the last {{ $value | humanizeDuration }}. See its log."
      - alert: PicketBackupHasGaps
        expr: picket_backup_lag_seconds > 120
        for: 20m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not keep up with the gaps in its log, or with its uploads."
      - alert: PicketBackupReceivesNoLog
        expr: increase(picket_backup_copied_bytes[20m]) > 0 and increase(picket_backup_log_records[20m]) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Databases change, but no app server sends commits to {{ $labels.instance }}. Check that they reach its --listen-address."
      - alert: PicketBackupStopped
        expr: absent(picket_backup_healthy == 1)
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "No backup service reaches both the cluster and the bucket."
      - alert: PicketBackupFails
        expr: increase(picket_backup_failures[2h]) > 0
        for: 3h
        labels: {severity: ticket}
        annotations:
          summary: "Passes, uploads or prunes of {{ $labels.instance }} keep failing. See its log."
