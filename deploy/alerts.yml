# Alert rules for a cluster scraped as the job `shoal`. See docs/monitoring.md.
# `critical`: clients are failing or stale now. `warning`: the next fault may make them so.
groups:
  - name: shoal
    rules:
      - alert: ShoalPartitionUnavailable
        expr: >
          sum by (graph, partition) (shoal_replica_serving{job="shoal"})
          < max by (graph, partition) (shoal_replica_majority{job="shoal"})
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Partition {{ $labels.partition }} has no majority: what touches it fails"
          action: Bring back one of its servers; `shoal status` names them.

      - alert: ShoalPartitionsMissing
        expr: >
          (count(count by (graph, partition) (shoal_replica_serving{job="shoal"})) or vector(0))
          < max(shoal_partitions{job="shoal"})
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: Some partition has no replica on any server that answers
          action: Bring back its servers; `shoal status` names them.

      - alert: ShoalCatalogUnavailable
        expr: min(shoal_catalog_lag_seconds{job="shoal"}) > 5
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The catalog has no majority: writes fail, and reads are going stale"
          action: Bring back its members, and restart no server that still runs.

      - alert: ShoalClusterDown
        expr: max(up{job="shoal"}) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: No server answers
          action: Start them all, in any order.

      - alert: ShoalWritesFailing
        expr: >
          sum(rate(shoal_writes_total{job="shoal", outcome=~"unavailable|in_doubt"}[5m]))
          > 0.1 * sum(rate(shoal_writes_total{job="shoal"}[5m]))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Over a tenth of attempts to write fail
          action: If `shoal status` is healthy, the writers are sending more than the cluster can take.

      - alert: ShoalServerDown
        expr: up{job="shoal"} == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          action: Start it. If it stays silent, its replicas are rebuilt elsewhere.

      - alert: ShoalLag
        expr: >
          max by (instance) (shoal_replica_lag_seconds{job="shoal"} and shoal_replica_serving == 1) > 5
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} answers at epochs that may be {{ $value | humanizeDuration }} old"
          action: Unless the catalog is down, this server is overloaded or cut off from its peers.

      - alert: ShoalDiskFailing
        expr: shoal_disk_failing{job="shoal"} == 1
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} takes no writes"
          action: Free some space, or drain the server. It is not replaced unasked while it answers.

      - alert: ShoalDiskFilling
        expr: shoal_disk_days_left{job="shoal"} < 14
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full in {{ $value | humanize }} days"
          action: Add disk or servers, and unpin epochs that nobody needs. Writes are refused once it is.

      - alert: ShoalMemoryFull
        expr: shoal_memory_full{job="shoal"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses writes, because its memory is nearly full"
          action: Add memory or servers, drop a graph, or unpin epochs that nobody needs.

      - alert: ShoalMemoryFilling
        expr: shoal_memory_days_left{job="shoal"} < 14
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} will outgrow its memory in {{ $value | humanize }} days"
          action: Add memory or servers. Reads slow down once they do.

      - alert: ShoalServerNotReady
        expr: shoal_ready{job="shoal"} == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but has not been ready for half an hour"
          action: Its page /ready says why.

      - alert: ShoalReadsRefused
        expr: >
          rate(shoal_read_refusals_total{job="shoal", reason="overloaded"}[5m])
          > ignoring (reason) 0.01 * rate(shoal_read_calls_total{job="shoal"}[5m])
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is refusing reads for overload"
          action: Run fewer trainers, give them larger caches, or add servers.

      - alert: ShoalBackupBehind
        expr: >
          min by (graph, store) (shoal_backup_age_seconds{job="shoal", follow="true"}) > 60
          or on (graph) min by (graph) (shoal_backup_age_seconds{job="shoal"}) > 26 * 3600
        labels: { severity: warning }
        annotations:
          summary: "A backup of {{ $labels.graph }} is {{ $value | humanizeDuration }} old"
          action: Read the output of `shoal backup`, and check its store.

      - alert: ShoalNoBackup
        expr: >
          max by (graph) (shoal_backups{job="shoal"}) == 0
          and max by (graph) (shoal_backups{job="shoal"} offset 26h) == 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.graph }} has no backup"
          action: Run `shoal backup`, or silence this for a graph that needs none.

      - alert: ShoalDamage
        expr: increase(shoal_damaged_replicas_total{job="shoal"}[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found a damaged replica, and copies it from a peer"
          action: Check its disk and its memory.
