# For `promtool test rules`: the alerts that take too long, or too much harm, to raise on real servers.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a troubled server beside a sound one
    interval: 1m
    input_series:
      - { series: 'shoal_ready{job="shoal", instance="a"}', values: 0x800 }
      - { series: 'shoal_ready{job="shoal", instance="b"}', values: 1x800 }
      - { series: 'shoal_disk_days_left{job="shoal", instance="a"}', values: 9x800 }
      - { series: 'shoal_disk_days_left{job="shoal", instance="b"}', values: 90x800 }
      - { series: 'shoal_memory_days_left{job="shoal", instance="a"}', values: 9x800 }
      - { series: 'shoal_memory_days_left{job="shoal", instance="b"}', values: 90x780 9x20 }
      - { series: 'shoal_damaged_replicas_total{job="shoal", instance="a"}', values: 0x780 1x20 }
      - { series: 'shoal_damaged_replicas_total{job="shoal", instance="b"}', values: 1x800 }
      - { series: 'shoal_read_calls_total{job="shoal", instance="a"}', values: 0+1000x800 }
      - { series: 'shoal_read_calls_total{job="shoal", instance="b"}', values: 0+1000x800 }
      - { series: 'shoal_read_refusals_total{job="shoal", instance="a", reason="overloaded"}', values: 0+20x800 }
      - { series: 'shoal_read_refusals_total{job="shoal", instance="b", reason="overloaded"}', values: 0+5x800 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 790m
        exp_samples:
          - { labels: '{alertname="ShoalServerNotReady", instance="a"}', value: 1 }
          - { labels: '{alertname="ShoalDiskFilling", instance="a"}', value: 1 }
          - { labels: '{alertname="ShoalMemoryFilling", instance="a"}', value: 1 }
          - { labels: '{alertname="ShoalDamage", instance="a"}', value: 1 }
          - { labels: '{alertname="ShoalReadsRefused", instance="a"}', value: 1 }

  - name: a partition vanishes, writes fail, and then no server answers
    interval: 1m
    input_series:
      - { series: 'up{job="shoal", instance="a"}', values: 1x40 0x20 }
      - { series: 'shoal_partitions{job="shoal", instance="a"}', values: 2x40 }
      - { series: 'shoal_replica_serving{job="shoal", instance="a", partition="0"}', values: 1x40 }
      - { series: 'shoal_replica_serving{job="shoal", instance="b", partition="1"}', values: 1x20 stale }
      - { series: 'shoal_writes_total{job="shoal", outcome="acknowledged"}', values: 0+100x40 }
      - { series: 'shoal_writes_total{job="shoal", outcome="unavailable"}', values: 0+5x20 200+100x19 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 20m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="ShoalPartitionsMissing"}', value: 1 }
          - { labels: '{alertname="ShoalWritesFailing"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="ShoalClusterDown"}', value: 1 }
          - { labels: '{alertname="ShoalServerDown"}', value: 1 }

  - name: a backup that follows stops, and a daily one is missed
    interval: 1m
    input_series:
      - { series: 'shoal_backup_age_seconds{job="shoal", graph="live", follow="true", store="a"}', values: 3x10 60+60x30 }
      - { series: 'shoal_backup_age_seconds{job="shoal", graph="live", follow="true", store="b"}', values: 3x41 }
      - { series: 'shoal_backup_age_seconds{job="shoal", graph="daily", follow="false"}', values: 92400+60x41 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="ShoalBackupBehind"}', eval_time: 10m, exp_samples: [] }
      - expr: count by (graph) (ALERTS{alertname="ShoalBackupBehind", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{graph="live"}', value: 1 }]
      - expr: count(ALERTS{alertname="ShoalBackupBehind", alertstate="firing"})
        eval_time: 40m
        exp_samples: [{ labels: "{}", value: 2 }]

  - name: one graph never gets a backup, and another does
    interval: 1m
    input_series:
      - { series: 'shoal_backups{job="shoal", graph="never"}', values: 0x1600 }
      - { series: 'shoal_backups{job="shoal", graph="soon"}', values: 0x100 1x1500 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="ShoalNoBackup"}', eval_time: 25h, exp_samples: [] }
      - expr: count by (graph) (ALERTS{alertname="ShoalNoBackup", alertstate="firing"})
        eval_time: 26h30m
        exp_samples: [{ labels: '{graph="never"}', value: 1 }]
