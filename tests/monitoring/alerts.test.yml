# Each alert must fire for the fault that it is about, and not for the harmless case beside it.
rule_files: [../../deploy/monitoring/alerts.yml]

tests:
  - name: b only restarts
    interval: 1m
    input_series:
      - {series: 'up{job="tallydb", instance="a"}', values: 0x10}
      - {series: 'up{job="tallydb", instance="b"}', values: 1x8 0 0}
      - {series: 'up{job="another"}', values: 0x10}
    alert_rule_test:
      - alertname: TallyDBNodeDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a does not answer."}

  - name: b takes five minutes to catch up
    interval: 1m
    input_series:
      - {series: 'tallydb_ready{job="tallydb", instance="a"}', values: 0x15}
      - {series: 'tallydb_ready{job="tallydb", instance="b"}', values: 1x9 0x5}
    alert_rule_test:
      - alertname: TallyDBNodeNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a is running, but not serving."}

  - name: a and b share a zone, and d has left for good, so it is only c that makes two
    interval: 1m
    input_series:
      - {series: 'tallydb_info{job="tallydb", instance="a", zone="1"}', values: 1 stale}
      - {series: 'up{job="tallydb", instance="a"}', values: 1 0x20}
      - {series: 'tallydb_info{job="tallydb", instance="b", zone="1"}', values: 1x20}
      - {series: 'up{job="tallydb", instance="b"}', values: 1x20}
      - {series: 'tallydb_ready{job="tallydb", instance="b"}', values: 0x20}
      - {series: 'tallydb_info{job="tallydb", instance="c", zone="2"}', values: 1x20}
      - {series: 'up{job="tallydb", instance="c"}', values: 1x20}
      - {series: 'tallydb_ready{job="tallydb", instance="c"}', values: 1x12 0x7}
      - {series: 'tallydb_info{job="tallydb", instance="d", zone="3"}', values: 1 stale}
      - {series: 'up{job="tallydb", instance="d"}', values: 1 stale}
    alert_rule_test:
      - {alertname: TallyDBTwoZonesImpaired, eval_time: 12m, exp_alerts: []}
      - alertname: TallyDBTwoZonesImpaired
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "Nodes in 2 zones are not serving. A range needs three of its five."}

  - name: a has been down for two days when b of its zone is out for an hour, and then c of another
    interval: 5m
    input_series:
      - {series: 'tallydb_info{job="tallydb", instance="a", zone="1"}', values: 1 stale}
      - {series: 'up{job="tallydb", instance="a"}', values: 1 0x600}
      - {series: 'tallydb_info{job="tallydb", instance="b", zone="1"}', values: 1x600}
      - {series: 'up{job="tallydb", instance="b"}', values: 1x600}
      - {series: 'tallydb_ready{job="tallydb", instance="b"}', values: 1x576 0x12 1x12}
      - {series: 'tallydb_info{job="tallydb", instance="c", zone="2"}', values: 1x600}
      - {series: 'up{job="tallydb", instance="c"}', values: 1x600}
      - {series: 'tallydb_ready{job="tallydb", instance="c"}', values: 1x590 0x10}
    alert_rule_test:
      - {alertname: TallyDBTwoZonesImpaired, eval_time: 49h, exp_alerts: []}
      - alertname: TallyDBTwoZonesImpaired
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "Nodes in 2 zones are not serving. A range needs three of its five."}

  - name: a was never heard, and b stops serving
    interval: 1m
    input_series:
      - {series: 'up{job="tallydb", instance="a"}', values: 0x10}
      - {series: 'tallydb_info{job="tallydb", instance="b", zone="1"}', values: 1x10}
      - {series: 'up{job="tallydb", instance="b"}', values: 1x10}
      - {series: 'tallydb_ready{job="tallydb", instance="b"}', values: 1x5 0x5}
    alert_rule_test:
      - {alertname: TallyDBTwoZonesImpaired, eval_time: 5m, exp_alerts: []}
      - alertname: TallyDBTwoZonesImpaired
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "Nodes in 2 zones are not serving. A range needs three of its five."}

  - name: in the default zone a stops serving and then b does, as does a cluster of one
    interval: 1m
    input_series:
      - {series: 'tallydb_info{job="tallydb", instance="a", zone="1"}', values: 1 stale}
      - {series: 'up{job="tallydb", instance="a"}', values: 1 0x10}
      - {series: 'tallydb_info{job="tallydb", instance="b", zone="1"}', values: 1x10}
      - {series: 'up{job="tallydb", instance="b"}', values: 1x10}
      - {series: 'tallydb_ready{job="tallydb", instance="b"}', values: 1x5 0x5}
      - {series: 'tallydb_info{job="tallydb-alone", instance="c", zone="1"}', values: 1x10}
      - {series: 'up{job="tallydb-alone", instance="c"}', values: 1x10}
      - {series: 'tallydb_ready{job="tallydb-alone", instance="c"}', values: 1x5 0x5}
    alert_rule_test:
      - {alertname: TallyDBTooManyNodesImpaired, eval_time: 5m, exp_alerts: []}
      - alertname: TallyDBTooManyNodesImpaired
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "2 of the nodes cannot serve, in a cluster of fewer than three zones."}
          - exp_labels: {severity: page, job: tallydb-alone}
            exp_annotations: {summary: "1 of the nodes cannot serve, in a cluster of fewer than three zones."}

  - name: b has an election, and c is cut off
    interval: 1m
    input_series:
      - {series: 'tallydb_leaderless_replicas{job="tallydb", instance="a"}', values: 1x5}
      - {series: 'tallydb_ready{job="tallydb", instance="a"}', values: 1x5}
      - {series: 'tallydb_leaderless_replicas{job="tallydb", instance="b"}', values: 0x4 9}
      - {series: 'tallydb_ready{job="tallydb", instance="b"}', values: 1x5}
      - {series: 'tallydb_leaderless_replicas{job="tallydb", instance="c"}', values: 9x5}
      - {series: 'tallydb_ready{job="tallydb", instance="c"}', values: 0x5}
    alert_rule_test:
      - alertname: TallyDBRangeWithoutLeader
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb, instance: a}
            exp_annotations: {summary: "a holds ranges that have no leader."}

  - name: one leader is stuck for a moment, and later a and b are stuck by turns
    interval: 30s
    input_series:
      - {series: 'tallydb_stalled_replicas{job="tallydb", instance="a"}', values: 0 1 0x9 1 0 0 0 1 0 0 0}
      - {series: 'tallydb_stalled_replicas{job="tallydb", instance="b"}', values: 0 0 0x9 0 0 1 0 0 0 1 0}
    alert_rule_test:
      - {alertname: TallyDBRangeNotCommitting, eval_time: 3m, exp_alerts: []}
      - alertname: TallyDBRangeNotCommitting
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "A range has a leader, but its log is not committing."}

  - name: one merge is slow, and a later one never ends
    interval: 1m
    input_series:
      - {series: 'tallydb_stuck_merge_replicas{job="tallydb", instance="a"}', values: 0 1 0 0 1x3}
    alert_rule_test:
      - {alertname: TallyDBMergeStuck, eval_time: 1m, exp_alerts: []}
      - {alertname: TallyDBMergeStuck, eval_time: 2m, exp_alerts: []}
      - alertname: TallyDBMergeStuck
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "A range is closed for a merge that can neither finish nor be undone."}

  - name: a link breaks for a moment, and later for good
    interval: 1m
    input_series:
      - {series: 'tallydb_broken_link{job="tallydb", instance="a"}', values: 0 stale 0 0 stale}
      - {series: 'tallydb_broken_link{job="tallydb", instance="a", peer="3"}', values: _ 1 stale _ 1x3}
    alert_rule_test:
      - {alertname: TallyDBLinkBroken, eval_time: 3m, exp_alerts: []}
      - alertname: TallyDBLinkBroken
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a, peer: "3"}
            exp_annotations: {summary: "The link between a and node 3 is broken."}

  - name: a node is slow for a moment and then on probation, and another is far
    interval: 1m
    input_series:
      - {series: 'tallydb_suitability{job="tallydb", instance="a", verdict="slow"}', values: 1 stale}
      - {series: 'tallydb_suitability{job="tallydb", instance="a", verdict="probation"}', values: _ 1 1 stale}
      - {series: 'tallydb_suitability{job="tallydb", instance="b", verdict="far"}', values: 1x4}
    alert_rule_test:
      - alertname: TallyDBNodeSlow
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a keeps its peers waiting, or did not long ago."}
      - {alertname: TallyDBNodeSlow, eval_time: 4m, exp_alerts: []}

  - name: a is cut off, and then the directory loses its majority
    interval: 1m
    input_series:
      - {series: 'tallydb_tokens_age_seconds{job="tallydb", instance="a"}', values: 0+60x10}
      - {series: 'tallydb_tokens_age_seconds{job="tallydb", instance="b"}', values: 1x9 20}
      - {series: 'tallydb_tokens_age_seconds{job="tallydb", instance="c"}', values: 1x9 20}
    alert_rule_test:
      - {alertname: TallyDBTokensStale, eval_time: 9m, exp_alerts: []}
      - alertname: TallyDBTokensStale
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "Most nodes cannot read the list of tokens, and will refuse every token but the root's."}

  - name: a's clock was set back, and b only restarts
    interval: 1m
    input_series:
      - {series: 'tallydb_clock_behind{job="tallydb", instance="a"}', values: 1x3}
      - {series: 'tallydb_clock_behind{job="tallydb", instance="b"}', values: 0x2 1}
    alert_rule_test:
      - alertname: TallyDBClockBehind
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb, instance: a}
            exp_annotations: {summary: "a refuses requests, because its clock is behind timestamps that are in use."}

  - name: clients' own mistakes do not count
    interval: 1m
    input_series:
      - {series: 'tallydb_request_seconds_count{job="tallydb", instance="a"}', values: 0+6000x10}
      - {series: 'tallydb_request_problems_total{job="tallydb", instance="a", code="unavailable"}', values: 0+300x10}
      - {series: 'tallydb_request_problems_total{job="tallydb", instance="a", code="invalid"}', values: 0+900x10}
    alert_rule_test:
      - alertname: TallyDBRequestsFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "5% of HTTP and gRPC requests fail."}

  - name: b loses many, but only once
    interval: 1m
    input_series:
      - {series: 'tallydb_leases_lost_total{job="tallydb", instance="a"}', values: 0+1x15}
      - {series: 'tallydb_leases_lost_total{job="tallydb", instance="b"}', values: 0x4 50x10}
    alert_rule_test:
      - alertname: TallyDBLeasesFlapping
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a keeps losing leases."}

  - name: b is well
    interval: 1m
    input_series:
      - {series: 'tallydb_clock_epsilon_seconds{job="tallydb", instance="a"}', values: 0.25x10}
      - {series: 'tallydb_clock_epsilon_seconds{job="tallydb", instance="b"}', values: 0.004x10}
    alert_rule_test:
      - alertname: TallyDBClockUncertain
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a has a wide clock, and its commits wait twice its ε."}

  - name: two clocks step, and only b's is released
    interval: 1m
    input_series:
      - {series: 'tallydb_clock_steps_total{job="tallydb", instance="b"}', values: 0x3 1x30}
      - {series: 'tallydb_clock_quarantined{job="tallydb", instance="a"}', values: 0x3 1x30}
      - {series: 'tallydb_clock_quarantined{job="tallydb", instance="b"}', values: 0x3 1 0x29}
    alert_rule_test:
      - {alertname: TallyDBClockStepped, eval_time: 3m, exp_alerts: []}
      - alertname: TallyDBClockStepped
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: b}
            exp_annotations: {summary: "The time sources of b stepped."}
      - {alertname: TallyDBClockStepped, eval_time: 25m, exp_alerts: []}
      - {alertname: TallyDBClockQuarantined, eval_time: 4m, exp_alerts: []}
      - alertname: TallyDBClockQuarantined
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb, instance: a}
            exp_annotations: {summary: "a does not serve, because its clock cannot be trusted."}

  - name: two lanes are enough for two nodes, and one is not
    interval: 1m
    input_series:
      - {series: 'tallydb_free_timestamp_lanes{job="tallydb", instance="a"}', values: 2x14 1x15}
      - {series: 'tallydb_free_timestamp_lanes{job="tallydb", instance="b"}', values: 2x30}
    alert_rule_test:
      - {alertname: TallyDBLanesRunningOut, eval_time: 14m, exp_alerts: []}
      - alertname: TallyDBLanesRunningOut
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb}
            exp_annotations: {summary: "There are too few free lanes of timestamps for every node to reboot."}

  - name: one bad clock is not enough, but then b follows
    interval: 1m
    input_series:
      - {series: 'tallydb_clock_epsilon_seconds{job="tallydb", instance="a"}', values: 9x10}
      - {series: 'tallydb_clock_epsilon_seconds{job="tallydb", instance="b"}', values: 0.004x5 0.25x4}
      - {series: 'tallydb_clock_epsilon_seconds{job="tallydb", instance="c"}', values: 0.004x10}
      - {series: 'tallydb_clock_epsilon_limit_seconds{job="tallydb", instance="a"}', values: 0.5x10}
      - {series: 'tallydb_clock_epsilon_limit_seconds{job="tallydb", instance="b"}', values: 0.5x10}
      - {series: 'tallydb_clock_epsilon_limit_seconds{job="tallydb", instance="c"}', values: 0.5x10}
    alert_rule_test:
      - {alertname: TallyDBClocksNearLimit, eval_time: 5m, exp_alerts: []}
      - alertname: TallyDBClocksNearLimit
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "Most clocks are nearing the uncertainty at which nodes refuse to serve."}

  - name: b is well
    interval: 1m
    input_series:
      - {series: 'tallydb_safe_time_lag_seconds{job="tallydb", instance="a"}', values: 0+60x5}
      - {series: 'tallydb_safe_time_lag_seconds{job="tallydb", instance="b"}', values: 0.2x5}
    alert_rule_test:
      - alertname: TallyDBSafeTimeLagging
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a cannot serve audits or stale reads of the last seconds."}

  - name: 2% are slow, and in the other cluster 0.5%
    interval: 1m
    input_series:
      - {series: 'tallydb_commit_seconds_bucket{job="tallydb", le="0.05"}', values: 0+980x20}
      - {series: 'tallydb_commit_seconds_bucket{job="tallydb", le="0.1"}', values: 0+1000x20}
      - {series: 'tallydb_commit_seconds_bucket{job="tallydb", le="+Inf"}', values: 0+1000x20}
      - {series: 'tallydb_commit_seconds_bucket{job="tallydb-2", le="0.05"}', values: 0+995x20}
      - {series: 'tallydb_commit_seconds_bucket{job="tallydb-2", le="0.1"}', values: 0+1000x20}
      - {series: 'tallydb_commit_seconds_bucket{job="tallydb-2", le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - alertname: TallyDBCommitsSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb}
            exp_annotations: {summary: "More than 1% of commits take over 50 ms."}

  - name: a refuses a little for each of two reasons, and b has one burst
    interval: 1m
    input_series:
      - {series: 'tallydb_overloads_total{job="tallydb", instance="a", reason="node_queue"}', values: 0+40x10}
      - {series: 'tallydb_overloads_total{job="tallydb", instance="a", reason="crowded_account"}', values: 0+40x10}
      - {series: 'tallydb_overloads_total{job="tallydb", instance="b", reason="node_queue"}', values: 0x8 9000 9000}
    alert_rule_test:
      - alertname: TallyDBOverloaded
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb, instance: a}
            exp_annotations: {summary: "a is refusing work."}

  - name: b is half idle
    interval: 1m
    input_series:
      - {series: 'tallydb_turn_seconds_sum{job="tallydb", instance="a"}', values: 0+57x20}
      - {series: 'tallydb_turn_seconds_sum{job="tallydb", instance="b"}', values: 0+30x20}
    alert_rule_test:
      - alertname: TallyDBNodeThreadBusy
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a is near the most that one node can do."}

  - name: the other cluster is all but idle
    interval: 1m
    input_series:
      - {series: 'tallydb_redirects_total{job="tallydb"}', values: 0+30000x10}
      - {series: 'tallydb_commits_total{job="tallydb"}', values: 0+60000x10}
      - {series: 'tallydb_reads_total{job="tallydb"}', values: 0+120000x10}
      - {series: 'tallydb_redirects_total{job="tallydb-2"}', values: 0+60x10}
      - {series: 'tallydb_commits_total{job="tallydb-2"}', values: 0+60x10}
      - {series: 'tallydb_reads_total{job="tallydb-2"}', values: 0+60x10}
    alert_rule_test:
      - alertname: TallyDBRedirectStorm
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb}
            exp_annotations: {summary: "Over 5% of calls go to the wrong node."}

  - name: b's move is only long
    interval: 1m
    input_series:
      - {series: 'tallydb_moving_ranges{job="tallydb", instance="a"}', values: 1x25}
      - {series: 'tallydb_snapshot_sent_bytes_total{job="tallydb", instance="a"}', values: 7x25}
      - {series: 'tallydb_moving_ranges{job="tallydb", instance="b"}', values: 1x25}
      - {series: 'tallydb_snapshot_sent_bytes_total{job="tallydb", instance="b"}', values: 0+1000x25}
    alert_rule_test:
      - alertname: TallyDBMoveStuck
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a is moving a replica, but sends no data."}

  - name: a's disk hangs, so that no write ends
    interval: 1m
    input_series:
      - {series: 'tallydb_log_stall_seconds{job="tallydb", instance="a"}', values: 0+60x10}
      - {series: 'tallydb_log_stall_seconds{job="tallydb", instance="b"}', values: 0.001x10}
    alert_rule_test:
      - alertname: TallyDBDiskSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a is slow to write its log."}

  - name: a has a day left, and b a year
    interval: 1m
    input_series:
      - {series: 'tallydb_disk_free_bytes{job="tallydb", instance="a"}', values: 1500-1x120}
      - {series: 'tallydb_disk_free_bytes{job="tallydb", instance="b"}', values: 500000-1x120}
    alert_rule_test:
      - alertname: TallyDBDiskFilling
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a will run out of space within a week."}

  - name: a's archive has gone, and b's failed once
    interval: 1m
    input_series:
      - {series: 'tallydb_archive_lag_seconds{job="tallydb", instance="a"}', values: 3600+60x20}
      - {series: 'tallydb_archive_lag_seconds{job="tallydb", instance="b"}', values: 20x20}
      - {series: 'tallydb_archive_failed_reads_total{job="tallydb", instance="a"}', values: 0+3x20}
      - {series: 'tallydb_archive_failed_reads_total{job="tallydb", instance="b"}', values: 0x12 1x7}
    alert_rule_test:
      - alertname: TallyDBArchiveBehind
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "History on a is over an hour late for the archive."}
      - alertname: TallyDBArchiveUnreadable
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb, instance: a}
            exp_annotations: {summary: "a cannot read old history from the archive."}

  - name: a keeps finding files that no log names, and b saw its successor's once
    interval: 1m
    input_series:
      - {series: 'tallydb_archive_unnamed_files{job="tallydb", instance="a"}', values: 2x10}
      - {series: 'tallydb_archive_unnamed_files{job="tallydb", instance="b"}', values: 0x7 1 0 0}
    alert_rule_test:
      - alertname: TallyDBArchiveHasUnnamedFiles
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a has stopped archiving, because it has found another history's files."}

  - name: b has room
    interval: 1m
    input_series:
      - {series: 'tallydb_disk_room_ratio{job="tallydb", instance="a"}', values: 0.05x10}
      - {series: 'tallydb_disk_room_ratio{job="tallydb", instance="b"}', values: 0.5x10}
    alert_rule_test:
      - alertname: TallyDBDiskNearlyFull
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb, instance: a}
            exp_annotations: {summary: "a has 5% of its disk left."}

  - name: a's disk fills, and five minutes later b's
    interval: 15s
    input_series:
      - {series: 'tallydb_disk_full{job="tallydb", instance="a"}', values: 0x3 1x40}
      - {series: 'tallydb_disk_full{job="tallydb", instance="b"}', values: 0x23 1x20}
      - {series: 'tallydb_disk_full_ranges{job="tallydb", instance="a"}', values: 0x44}
      - {series: 'tallydb_disk_full_ranges{job="tallydb", instance="b"}', values: 0x23 7x20}
    alert_rule_test:
      - alertname: TallyDBDiskFull
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb, instance: a}
            exp_annotations: {summary: "a has only its disk's reserve left."}
      - {alertname: TallyDBWritesRefusedForRoom, eval_time: 5m, exp_alerts: []}
      - alertname: TallyDBWritesRefusedForRoom
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "7 ranges refuse new writes, because their disks are full."}

  - name: no node hears t1, and only a has lost t2
    interval: 1m
    input_series:
      - {series: 'tallydb_time_source_up{job="tallydb", instance="a", source="t1"}', values: 0x9}
      - {series: 'tallydb_time_source_up{job="tallydb", instance="b", source="t1"}', values: 0x9}
      - {series: 'tallydb_time_source_up{job="tallydb", instance="a", source="t2"}', values: 0x9}
      - {series: 'tallydb_time_source_up{job="tallydb", instance="b", source="t2"}', values: 1x9}
    alert_rule_test:
      - alertname: TallyDBTimeServerDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, source: t1}
            exp_annotations: {summary: "No node hears from the time server t1."}

  - name: a token has four days left, and then two
    interval: 1m
    input_series:
      - {series: 'tallydb_token_left_seconds{job="tallydb", instance="a"}', values: 345600x4 172800x4}
    alert_rule_test:
      - alertname: TallyDBTokenExpiring
        eval_time: 2m
      - alertname: TallyDBTokenExpiring
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb}
            exp_annotations: {summary: "A token expires within three days."}

  - name: b has two months
    interval: 1m
    input_series:
      - {series: 'tallydb_certificate_left_seconds{job="tallydb", instance="a"}', values: 2000000x1}
      - {series: 'tallydb_certificate_left_seconds{job="tallydb", instance="b"}', values: 5200000x1}
    alert_rule_test:
      - alertname: TallyDBCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb, instance: a}
            exp_annotations: {summary: "a has a certificate that expires within a month."}

  - name: a leads the ranges of a standby that falls behind, and that needs no backup
    interval: 1m
    input_series:
      - {series: 'tallydb_standby_lag_seconds{job="tallydb", instance="a"}', values: 5x40 65+60x10}
      - {series: 'tallydb_standby_lag_seconds{job="tallydb", instance="b"}', values: 0x50}
      - {series: 'tallydb_backup_age_seconds{job="tallydb", instance="a"}', values: Inf+0x50}
    alert_rule_test:
      - alertname: TallyDBBackupOld
        eval_time: 40m
      - alertname: TallyDBStandbyBehind
        eval_time: 40m
      - alertname: TallyDBStandbyBehind
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: page, job: tallydb}
            exp_annotations: {summary: "The standby is over a minute behind its source."}

  - name: a knows of a backup that grows old, and b of none
    interval: 1m
    input_series:
      - {series: 'tallydb_backup_age_seconds{job="tallydb", instance="a"}', values: 90000+60x120}
      - {series: 'tallydb_backup_age_seconds{job="tallydb", instance="b"}', values: Inf+0x120}
    alert_rule_test:
      - alertname: TallyDBBackupOld
        eval_time: 80m
      - alertname: TallyDBBackupOld
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tallydb}
            exp_annotations: {summary: "The newest complete backup is over a day old, or there is none."}
