# Example Prometheus rules, for nodes that are scraped as the job "tidewater".
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNodeDown
        expr: up{job="tidewater"} == 0
        for: 1m
        annotations:
          summary: A node does not answer. Its partitions have two replicas until it is back or replaced.
      - alert: TidewaterNoController
        expr: sum(tidewater_controller_leader) < 1
        for: 30s
        annotations:
          summary: The controller has no quorum. Healthy partitions go on, but nothing fails over.
      - alert: TidewaterStoreDown
        expr: tidewater_store_down == 1
        for: 1m
        annotations:
          summary: The object store is down for this node. Rows stay replicated, but none becomes durable.
      - alert: TidewaterLowHeadroom
        expr: tidewater_log_headroom_seconds < 600
        for: 1m
        annotations:
          summary: At the present rates this node starts to refuse writes within ten minutes.
      - alert: TidewaterRefusingWrites
        expr: rate(tidewater_log_refusals_total[1m]) > 0
        for: 2m
        annotations:
          summary: Writes are being refused. The cause label says which budget is full.
      - alert: TidewaterSlowWrites
        expr: histogram_quantile(0.99, sum by (le) (rate(tidewater_write_seconds_bucket{level="replicated"}[1m]))) > 0.1
        for: 5m
        annotations:
          summary: One write in a hundred takes over 100 ms. Compare the nodes' log_sync_seconds.
      - alert: TidewaterStageBehind
        expr: tidewater_stage_lag_seconds > 60
        for: 2m
        annotations:
          summary: A stage is over a minute behind. system.watermarks names the partitions and the reason.
      - alert: TidewaterCompactionBehind
        expr: deriv(tidewater_lake_compaction_debt_bytes[30m]) > 0 and tidewater_lake_compaction_debt_bytes > 10e9
        for: 30m
        annotations:
          summary: Compaction is falling behind, so queries open more and more files. Add query nodes.
      - alert: TidewaterCacheDamage
        expr: increase(tidewater_cache_damaged_bytes_total[1h]) > 0
        annotations:
          summary: Cached bytes failed their checksum and were fetched again. The disk may be failing.
      - alert: TidewaterBackgroundWorkFailing
        expr: tidewater_background_failing > 0
        for: 2m
        annotations:
          summary: Uploads, commits, deletions or other background work keep failing. system.failures says which, and why.
