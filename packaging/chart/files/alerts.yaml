# Prometheus's rules. docs/operations.md says more of each, under "What to alert on".
groups:
  - name: fencepost
    rules:
      - alert: FencepostDown
        expr: up{job=~"fencepost.*"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A node or the backup is down, or Prometheus's token has expired.
      - alert: FencepostDamage
        expr: increase(fencepost_errors_total{code="damaged"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: An object is missing or corrupt. Run fencepost verify.
      - alert: FencepostLaneStopped
        expr: fencepost_lane_stopped == 1
        labels: {severity: critical}
        annotations:
          summary: The identity or a manifest is lost. fencepost status names it.
      - alert: FencepostNoRoute
        expr: fencepost_lanes{route="none"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node cannot commit to some volumes. Check its way to the bucket.
      - alert: FencepostDetour
        expr: fencepost_lanes{route=~"relay|inbox"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node cannot dial a sequencer. Check firewalls and --advertise.
      - alert: FencepostBucketFailing
        expr: rate(fencepost_errors_total{code=~"unavailable|outcome_unknown"}[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The bucket is failing. The node's log has the cause.
      - alert: FencepostOverloaded
        expr: rate(fencepost_errors_total{code="overloaded"}[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The node is refusing requests. Add hubs if a lane rations, and otherwise nodes or cores.
      - alert: FencepostSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(fencepost_commit_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Commits are slow. Look at the bucket's latency and the hubs' CPU.
      - alert: FencepostThrottled
        expr: rate(fencepost_store_repeats_total{cause="throttled"}[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The bucket is limiting requests. Raise its limit, or move other traffic off it.
      - alert: FencepostSalesWait
        expr: histogram_quantile(0.99, sum by (job, le) (rate(fencepost_sql_turn_wait_seconds_bucket[5m]))) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Sales wait for slow transactions. The status page lists the blocked volumes.
      - alert: FencepostUnsharedIndex
        expr: increase(fencepost_sql_unshared_indexes_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A new index keeps the extension from writing to its table. The node's log names it.
      - alert: FencepostDeletesFail
        expr: fencepost_store_undeleted_objects > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Old objects pile up. The log has the cause, usually a missing permission.
      - alert: FencepostCertificateExpiring
        expr: fencepost_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: Renew the certificate, and reload the node.
      - alert: FencepostCompactionBehind
        expr: min_over_time(fencepost_lane_uncompacted_bytes[1m]) > max_over_time(fencepost_lane_uncompacted_bytes[1m] offset 2m) + 2 ^ 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Compaction is behind, and the lane will refuse transactions.
      - alert: FencepostTakeovers
        expr: sum by (job) (increase(fencepost_takeovers_total[10m])) > 20
        labels: {severity: warning}
        annotations:
          summary: Sequencers keep failing, or freezing.
      - alert: FencepostConsumerBehind
        expr: fencepost_consumer_lag_seconds > 900
        labels: {severity: warning}
        annotations:
          summary: A consumer has stopped, and holds retention back.
      - alert: FencepostConsumerDiverged
        expr: fencepost_consumer_diverged == 1
        labels: {severity: critical}
        annotations:
          summary: The bucket was put back or copied, and a consumer's feed fails.
      - alert: FencepostConsumerLagUnknown
        expr: fencepost_consumer_lag_unknown == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Some consumer's lag cannot be measured. `fencepost status` says why.
      - alert: FencepostLogBucketAway
        expr: fencepost_log_bucket_away_seconds > 60
        labels: {severity: critical}
        annotations:
          summary: A log bucket is of no use, so the cluster has none to spare.
      - alert: FencepostBackupBehind
        expr: fencepost_backup_lag_seconds > 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A disaster would lose more than a minute of commits.
      - alert: FencepostBackupFailing
        expr: fencepost_backup_failing == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The backup is failing. Its log has the cause.
      - alert: FencepostVolumeFilling
        expr: fencepost_volume_fill_ratio_max >= 0.8
        labels: {severity: warning}
        annotations:
          summary: A volume is near its limit, at which its sales fail. The status page names it.
