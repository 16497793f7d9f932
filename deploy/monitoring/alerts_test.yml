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
