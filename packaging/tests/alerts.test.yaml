# For `promtool test rules`. Each alert fires in the first test, and is quiet in the second.
rule_files: [../chart/files/alerts.yaml]
evaluation_interval: 30s
tests:
  - name: trouble
    interval: 1m
    input_series:
      - series: 'up{job="fencepost",instance="a"}'
        values: 0x60
      - series: 'fencepost_errors_total{job="fencepost",instance="a",code="damaged"}'
        values: 0+1x60
      - series: 'fencepost_lane_stopped{job="fencepost",instance="a"}'
        values: 1x60
      - series: 'fencepost_lanes{job="fencepost",instance="a",route="none"}'
        values: 1x60
      - series: 'fencepost_lanes{job="fencepost",instance="a",route="relay"}'
        values: 1x60
      - series: 'fencepost_errors_total{job="fencepost",instance="a",code="unavailable"}'
        values: 0+5x60
      - series: 'fencepost_errors_total{job="fencepost",instance="a",code="overloaded"}'
        values: 0+5x60
      - series: 'fencepost_commit_seconds_bucket{job="fencepost",instance="a",le="0.25"}'
        values: 0+1x60
      - series: 'fencepost_commit_seconds_bucket{job="fencepost",instance="a",le="5"}'
        values: 0+100x60
      - series: 'fencepost_commit_seconds_bucket{job="fencepost",instance="a",le="+Inf"}'
        values: 0+100x60
      - series: 'fencepost_store_repeats_total{job="fencepost",instance="a",cause="throttled"}'
        values: 0+100x60
      - series: 'fencepost_sql_turn_wait_seconds_bucket{job="fencepost",instance="a",le="0.1024"}'
        values: 0+1x60
      - series: 'fencepost_sql_turn_wait_seconds_bucket{job="fencepost",instance="a",le="3.2768"}'
        values: 0+100x60
      - series: 'fencepost_sql_turn_wait_seconds_bucket{job="fencepost",instance="a",le="+Inf"}'
        values: 0+100x60
      - series: 'fencepost_sql_unshared_indexes_total{job="fencepost",instance="a"}'
        values: 0x25 1x34
      - series: 'fencepost_store_undeleted_objects{job="fencepost",instance="a"}'
        values: 4x60
      - series: 'fencepost_certificate_expiry_timestamp_seconds{job="fencepost",instance="a"}'
        values: 1200000x60
      - series: 'fencepost_lane_uncompacted_bytes{job="fencepost",instance="a"}'
        values: 0+9000000x60
      - series: 'fencepost_takeovers_total{job="fencepost",instance="a"}'
        values: 0+3x60
      - series: 'fencepost_consumer_lag_seconds{job="fencepost",instance="a",consumer="audit"}'
        values: 0+60x60
      - series: 'fencepost_consumer_diverged{job="fencepost",instance="a",consumer="audit"}'
        values: 1x60
      - series: 'fencepost_consumer_lag_unknown{job="fencepost",instance="a"}'
        values: 1x60
      - series: 'fencepost_log_bucket_away_seconds{job="fencepost",instance="a"}'
        values: 0+60x60
      - series: 'fencepost_backup_lag_seconds{job="fencepost",instance="a"}'
        values: 0+60x60
      - series: 'fencepost_backup_failing{job="fencepost",instance="a"}'
        values: 1x60
      - series: 'fencepost_volume_fill_ratio_max{job="fencepost",instance="a"}'
        values: 0.8x60
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="FencepostDown",severity="critical"}', value: 1}
          - {labels: '{alertname="FencepostDamage",severity="critical"}', value: 1}
          - {labels: '{alertname="FencepostLaneStopped",severity="critical"}', value: 1}
          - {labels: '{alertname="FencepostNoRoute",severity="critical"}', value: 1}
          - {labels: '{alertname="FencepostDetour",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostBucketFailing",severity="critical"}', value: 1}
          - {labels: '{alertname="FencepostOverloaded",severity="critical"}', value: 1}
          - {labels: '{alertname="FencepostSlowCommits",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostThrottled",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostSalesWait",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostUnsharedIndex",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostDeletesFail",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostCertificateExpiring",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostCompactionBehind",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostTakeovers",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostConsumerBehind",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostConsumerDiverged",severity="critical"}', value: 1}
          - {labels: '{alertname="FencepostConsumerLagUnknown",severity="warning"}', value: 1}
          - {labels: '{alertname="FencepostLogBucketAway",severity="critical"}', value: 1}
          - {labels: '{alertname="FencepostBackupBehind",severity="critical"}', value: 1}
          - {labels: '{alertname="FencepostBackupFailing",severity="critical"}', value: 1}
          - {labels: '{alertname="FencepostVolumeFilling",severity="warning"}', value: 1}
  - name: calm
    interval: 1m
    input_series:
      - series: 'up{job="fencepost",instance="a"}'
        values: 1x60
      - series: 'fencepost_errors_total{job="fencepost",instance="a",code="damaged"}'
        values: 3x60
      - series: 'fencepost_lane_stopped{job="fencepost",instance="a"}'
        values: 0x60
      - series: 'fencepost_lanes{job="fencepost",instance="a",route="none"}'
        values: 0x60
      - series: 'fencepost_lanes{job="fencepost",instance="a",route="relay"}'
        values: 0x27 1x32
      - series: 'fencepost_errors_total{job="fencepost",instance="a",code="unavailable"}'
        values: 3x60
      - series: 'fencepost_errors_total{job="fencepost",instance="a",code="overloaded"}'
        values: 3x60
      - series: 'fencepost_commit_seconds_bucket{job="fencepost",instance="a",le="0.25"}'
        values: 0+100x60
      - series: 'fencepost_commit_seconds_bucket{job="fencepost",instance="a",le="5"}'
        values: 0+100x60
      - series: 'fencepost_commit_seconds_bucket{job="fencepost",instance="a",le="+Inf"}'
        values: 0+100x60
      - series: 'fencepost_store_repeats_total{job="fencepost",instance="a",cause="throttled"}'
        values: 0+10x60
      - series: 'fencepost_sql_turn_wait_seconds_bucket{job="fencepost",instance="a",le="0.1024"}'
        values: 0+100x60
      - series: 'fencepost_sql_turn_wait_seconds_bucket{job="fencepost",instance="a",le="3.2768"}'
        values: 0+100x60
      - series: 'fencepost_sql_turn_wait_seconds_bucket{job="fencepost",instance="a",le="+Inf"}'
        values: 0+100x60
      - series: 'fencepost_sql_unshared_indexes_total{job="fencepost",instance="a"}'
        values: 1x60
      - series: 'fencepost_store_undeleted_objects{job="fencepost",instance="a"}'
        values: 0x20 4x39
      - series: 'fencepost_certificate_expiry_timestamp_seconds{job="fencepost",instance="a"}'
        values: 1300000x60
      - series: 'fencepost_lane_uncompacted_bytes{job="fencepost",instance="a"}'
        values: 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000 0 9000000
      - series: 'fencepost_takeovers_total{job="fencepost",instance="a"}'
        values: 0+1x60
      - series: 'fencepost_consumer_lag_seconds{job="fencepost",instance="a",consumer="audit"}'
        values: 5x60
      - series: 'fencepost_consumer_diverged{job="fencepost",instance="a",consumer="audit"}'
        values: 0x60
      - series: 'fencepost_log_bucket_away_seconds{job="fencepost",instance="a"}'
        values: 10x60
      - series: 'fencepost_backup_lag_seconds{job="fencepost",instance="a"}'
        values: 7x60
      - series: 'fencepost_backup_failing{job="fencepost",instance="a"}'
        values: 0x60
      - series: 'fencepost_volume_fill_ratio_max{job="fencepost",instance="a"}'
        values: 0.79x60
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[30m])
        eval_time: 30m
        exp_samples: []
