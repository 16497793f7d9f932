# Run with: promtool test rules deploy/monitoring/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: three storage nodes lose one member and then their leader
    interval: 1m
    input_series:
      - {series: 'up{job="snapws-storage",instance="a"}', values: 1x60}
      - {series: 'up{job="snapws-storage",instance="b"}', values: 1x60}
      - {series: 'up{job="snapws-storage",instance="c"}', values: 1x20 0x40}
      - {series: 'snapws_consensus_is_recovered{job="snapws-storage",instance="a"}', values: 1x60}
      - {series: 'snapws_consensus_is_recovered{job="snapws-storage",instance="b"}', values: 1x60}
      - {series: 'snapws_consensus_is_recovered{job="snapws-storage",instance="c"}', values: 1x20 stale}
      - {series: 'snapws_consensus_is_leader{instance="a"}', values: 1x40 0x20}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS)', eval_time: 15m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="SnapwsQuorumAtRisk"}', value: 1}
          - {labels: '{alertname="SnapwsStorageNodeDown"}', value: 1}
      - {expr: 'count(ALERTS{alertname="SnapwsNoLeader",alertstate="firing"})', eval_time: 45m, exp_samples: [{labels: '{}', value: 1}]}
  - name: one of two cells loses its leader
    interval: 1m
    input_series:
      - {series: 'up{job="snapws-storage",instance="a",cell="0"}', values: 1x20}
      - {series: 'up{job="snapws-storage",instance="b",cell="1"}', values: 1x20}
      - {series: 'snapws_consensus_is_leader{instance="a",cell="0"}', values: 1x20}
      - {series: 'snapws_consensus_is_leader{instance="b",cell="1"}', values: 1x10 0x10}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS)', eval_time: 5m, exp_samples: []}
      - {expr: 'count by (cell) (ALERTS{alertname="SnapwsNoLeader",alertstate="firing"})', eval_time: 15m, exp_samples: [{labels: '{cell="1"}', value: 1}]}
  - name: restarted nodes wait for a voter, which counts only without a leader
    interval: 1m
    input_series:
      - {series: 'snapws_consensus_is_awaited{instance="a",member="storage-2"}', values: 1x20}
      - {series: 'snapws_consensus_is_awaited{instance="a",member="storage-1"}', values: 0x20}
      - {series: 'snapws_consensus_is_leader{instance="b"}', values: 1x10 0x10}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS)', eval_time: 5m, exp_samples: []}
      - expr: 'count by (member) (ALERTS{alertname="SnapwsVoterAwaited",alertstate="firing"})'
        eval_time: 15m
        exp_samples: [{labels: '{member="storage-2"}', value: 1}]
  - name: executors run out of space, keep mounts, slow down and share an identity
    interval: 1m
    input_series:
      - {series: 'snapws_executor_disk_free_bytes{instance="bytes"}', values: 50x20 5x40}
      - {series: 'snapws_executor_disk_size_bytes{instance="bytes"}', values: 100x60}
      - {series: 'snapws_executor_disk_free_inodes{instance="inodes"}', values: 50x20 5x40}
      - {series: 'snapws_executor_disk_inodes{instance="inodes"}', values: 100x60}
      - {series: 'snapws_executor_disk_free_inodes{instance="unlimited"}', values: 0x60}
      - {series: 'snapws_executor_disk_inodes{instance="unlimited"}', values: 0x60}
      - {series: 'snapws_oldest_mount_age_seconds{instance="a"}', values: 257400+60x60}
      - {series: 'snapws_identity_is_duplicated{instance="a"}', values: 0x20 1x40}
      - {series: 'snapws_executor_request_seconds_bucket{method="Mount",code="ok",le="0.1"}', values: 0+10x20 200x40}
      - {series: 'snapws_executor_request_seconds_bucket{method="Mount",code="ok",le="5"}', values: 0+10x60}
      - {series: 'snapws_executor_request_seconds_bucket{method="Mount",code="ok",le="+Inf"}', values: 0+10x60}
      - {series: 'snapws_consensus_is_leader{instance="s"}', values: 1x60}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS)', eval_time: 19m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="SnapwsExecutorDiskLow"}', value: 2}
          - {labels: '{alertname="SnapwsSlowMounts"}', value: 1}
          - {labels: '{alertname="SnapwsOldMount"}', value: 1}
          - {labels: '{alertname="SnapwsIdentityDuplicated"}', value: 1}
  - name: a short certificate alerts only near its end
    interval: 1m
    input_series:
      - {series: 'snapws_certificate_start_timestamp_seconds{instance="short"}', values: 0x120}
      - {series: 'snapws_certificate_expiry_timestamp_seconds{instance="short"}', values: 7200x120}
      - {series: 'snapws_certificate_expiry_timestamp_seconds{instance="previous-release"}', values: 864000x120}
    promql_expr_test:
      - expr: 'count by (instance) (ALERTS{alertname="SnapwsCertificateExpiring",alertstate="firing"})'
        eval_time: 80m
        exp_samples: [{labels: '{instance="previous-release"}', value: 1}]
      - {expr: 'count(ALERTS{alertname="SnapwsCertificateExpiring",alertstate="firing"})', eval_time: 110m, exp_samples: [{labels: '{}', value: 2}]}
