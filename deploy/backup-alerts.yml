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
          summary: "Passes or prunes of {{ $labels.instance }} keep failing. See its log."
