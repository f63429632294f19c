# Example Prometheus alert rules. Only the leading monitor exports the picket_monitor_groups
# and picket_monitor_nodes series.
groups:
  - name: picket
    rules:
      - alert: PicketDataUnavailable
        expr: max(picket_monitor_groups{health="unavailable"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} groups lack a majority or every copy of some data. Run `picket status`."
      - alert: PicketDatabasesDamaged
        expr: max(picket_monitor_damaged_databases) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} databases have data that no reachable node holds. Replace no disk, and run `picket status`."
      - alert: PicketGroupsWaiting
        expr: max(picket_monitor_waiting_groups) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} groups wait for a node's disk. `picket status` names the node."
      - alert: PicketCommitsOnTwoCopies
        expr: max(picket_monitor_two_copy_groups) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} groups commit on two copies. Restore the third node or add one."
      - alert: PicketNoMonitorLeads
        expr: max(picket_monitor_is_leader) < 1 or absent(picket_monitor_is_leader)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Commits continue, but failed nodes are not replaced and restarted nodes cannot rejoin. `picket status` says why."
      - alert: PicketGroupsDegraded
        expr: max(picket_monitor_groups{health="degraded"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} groups lack a member, a copy or free space."
      - alert: PicketNodeDown
        expr: max(picket_monitor_nodes{state="down"}) + max(picket_monitor_nodes{state="lost"}) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes are down."
      - alert: PicketMonitorDown
        expr: up == 0 and on (job, instance) last_over_time(picket_monitor_healthy[7d])
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The monitor {{ $labels.instance }} does not answer."
      - alert: PicketServerUnhealthy
        expr: picket_node_healthy == 0 or picket_monitor_healthy == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs but does not vote. Its /health says why."
      - alert: PicketSlowDisk
        expr: picket_node_flush_latency_seconds > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A flush on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
      - alert: PicketDiskNearlyFull
        expr: picket_node_disk_available_bytes / picket_node_disk_capacity_bytes < 0.15
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
      - alert: PicketCorruptionFound
        expr: increase(picket_node_corrupt_log_entries[1h]) > 0 or increase(picket_node_repair_patches[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found corrupt data. Check its disk."
      - alert: PicketCertificateExpires
        expr: >-
          (picket_node_certificate_expiry_timestamp_seconds or picket_monitor_certificate_expiry_timestamp_seconds)
          - time() < 60 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 60 days. Run `picket cluster renew`."
