# Prometheus alert rules for one deployment. They expect the scrape jobs snapws-storage, snapws-executor and snapws-gateway.
# With several cells, each storage target needs the label cell.
# docs/runbook.md has a section for each alert.
groups:
  - name: snapws
    rules:
      - alert: SnapwsNoLeader
        expr: (group by (cell) (up{job="snapws-storage"}) unless on (cell) snapws_consensus_is_leader == 1) or on () absent(snapws_consensus_is_leader == 1)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No storage node of cell {{ or $labels.cell 0 }} leads, so none of its runs can mount or commit."}
      - alert: SnapwsVoterAwaited
        expr: max by (cell, member) (snapws_consensus_is_awaited) == 1 unless on (cell) snapws_consensus_is_leader == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Storage is down until {{ $labels.member }} answers. Start it, with an empty disk if need be, or use --max-stale-disks or cluster declare-lost."}
      - alert: SnapwsQuorumAtRisk
        expr: >
          sum by (cell) (snapws_consensus_is_recovered)
          <= floor(count by (cell) (up{job="snapws-storage"}) / 2) + 1 < count by (cell) (up{job="snapws-storage"})
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Only {{ $value }} storage nodes are up to date; one more failure stops the cluster."}
      - alert: SnapwsStorageNodeDown
        expr: up{job="snapws-storage"} == 0 or snapws_consensus_is_recovered{job="snapws-storage"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Storage node {{ $labels.instance }} is down or has not caught up."}
      - alert: SnapwsStateDiverged
        expr: snapws_consensus_is_diverged{job="snapws-storage"} == 1 or increase(snapws_consensus_state_checks_total{result="no_majority"}[3h]) > 0
        labels: {severity: page}
        annotations: {summary: "The state of storage node {{ $labels.instance }} differs from that of the others."}
      - alert: SnapwsFrequentElections
        expr: max by (cell) (delta(snapws_consensus_term[15m])) > 30
        labels: {severity: ticket}
        annotations: {summary: "The Raft term rose by {{ $value }} in 15 minutes."}
      - alert: SnapwsRedundancyLow
        expr: sum(snapws_pack_under_redundant) + sum(snapws_pack_missing_shards) > 0
        for: 1h
        labels: {severity: page}
        annotations: {summary: "Packs have lacked shards for an hour."}
      - alert: SnapwsDamagedData
        expr: increase(snapws_pack_damaged_shards_total[1h]) > 0 or increase(snapws_cache_damaged_segments_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} found damaged files."}
      - alert: SnapwsStorageDiskLow
        expr: snapws_storage_disk_free_bytes / snapws_storage_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Storage node {{ $labels.instance }} has under 15% of its disk free."}
      - alert: SnapwsCollectionFailing
        expr: sum by (cell) (rate(snapws_gc_passes_total{result="failed"}[30m])) / sum by (cell) (rate(snapws_gc_passes_total[30m])) > 0.5
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Most collection passes fail, so storage grows."}
      - alert: SnapwsSlowLog
        expr: histogram_quantile(0.99, sum by (cell, le) (rate(snapws_consensus_proposal_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The p99 of a log entry is {{ $value }} s."}
      - alert: SnapwsRequestsFailing
        expr: >
          sum(rate(snapws_executor_request_seconds_count{code=~"internal|unavailable|outcome_unknown|no_space"}[5m]))
          / sum(rate(snapws_executor_request_seconds_count{code!="canceled"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over 1% of client calls fail."}
      - alert: SnapwsHandlerPanicked
        expr: increase(snapws_handler_panics_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A request handler on {{ $labels.instance }} panicked."}
      - alert: SnapwsManyConflicts
        expr: >
          sum(rate(snapws_executor_request_seconds_count{method="Commit",code="conflict"}[15m]))
          / sum(rate(snapws_executor_request_seconds_count{method="Commit",code!="canceled"}[15m])) > 0.2
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Over 20% of commits end in a conflict."}
      - alert: SnapwsExecutorDown
        expr: up{job="snapws-executor"} == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Executor {{ $labels.instance }} is down, and its mounts cannot commit."}
      - alert: SnapwsGatewayDown
        expr: up{job="snapws-gateway"} == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Gateway {{ $labels.instance }} is down."}
      - alert: SnapwsGatewayRequestsFailing
        expr: >
          sum(rate(snapws_gateway_request_seconds_count{code=~"internal|unavailable|outcome_unknown|no_space"}[5m]))
          / sum(rate(snapws_gateway_request_seconds_count{code!="canceled"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over 1% of the calls through gateways fail."}
      - alert: SnapwsExecutorDiskLow
        expr: >
          snapws_executor_disk_free_bytes / snapws_executor_disk_size_bytes < 0.1
          or snapws_executor_disk_free_inodes / snapws_executor_disk_inodes < 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Executor {{ $labels.instance }} has under 10% of its disk or its inodes free."}
      - alert: SnapwsSlowMounts
        expr: histogram_quantile(0.9, sum by (le) (rate(snapws_executor_request_seconds_bucket{method="Mount",code="ok"}[10m]))) > 2
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The p90 of a mount is {{ $value }} s."}
      - alert: SnapwsOldMount
        expr: snapws_oldest_mount_age_seconds > 3 * 86400
        labels: {severity: ticket}
        annotations: {summary: "Executor {{ $labels.instance }} has a mount that is over three days old, and pins its generation."}
      - alert: SnapwsIdentityDuplicated
        expr: snapws_identity_is_duplicated == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Another executor uses the identity of {{ $labels.instance }}."}
      - alert: SnapwsCertificateExpiring
        expr: >
          snapws_certificate_expiry_timestamp_seconds - time() < 21 * 86400
          unless snapws_certificate_expiry_timestamp_seconds - time() > (snapws_certificate_expiry_timestamp_seconds - snapws_certificate_start_timestamp_seconds) / 5
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within three weeks, and in the last fifth of its validity."}
