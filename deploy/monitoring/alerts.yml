# `page` means that money is not moving, or soon will not. `ticket` means that the cluster is coping,
# with less slack than it should have. docs/operators/monitoring.md says what to do about each.
# The rules take one Prometheus job to be one cluster, and the job's name to start with "tallydb".
groups:
  - name: tallydb-availability
    rules:
      - alert: TallyDBNodeDown
        expr: up{job=~"tallydb.*"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: TallyDBNodeNotReady
        expr: tallydb_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is running, but not serving."
      # A node that is down does not tell its zone, so this carries it forward for as long as the node is a
      # target, also across a day without Prometheus. A node that was never heard counts as a zone of its own.
      # The value is when the node last told that zone, so that the latest one wins.
      - record: instance:tallydb:zone
        expr: |
          max by (job, instance, zone) (
            timestamp(tallydb_info)
              or on (job, instance) instance:tallydb:zone
              or on (job, instance) topk by (job, instance) (1, max_over_time(instance:tallydb:zone[1d]))
              or on (job, instance) label_replace(up{job=~"tallydb.*"} * 0, "zone", "$1", "instance", "(.*)")
          ) and on (job, instance) up
      - alert: TallyDBTwoZonesImpaired
        expr: |
          count by (job) (count by (job, zone) (
            instance:tallydb:zone unless on (job, instance) tallydb_ready == 1
          )) >= 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Nodes in {{ $value }} zones are not serving. A range needs three of its five."
      # With one zone or two, a range can lose its majority within one. Nodes that set no `zone` are all in one.
      - alert: TallyDBTooManyNodesImpaired
        expr: |
          count by (job) (instance:tallydb:zone unless on (job, instance) tallydb_ready == 1)
            > (count by (job) (count by (job, zone) (instance:tallydb:zone)) < 3)
          or count by (job) (instance:tallydb:zone) == 1 unless on (job) tallydb_ready == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} of the nodes cannot serve, in a cluster of fewer than three zones."
      # A node that is cut off hears from no leader either, but it is not ready.
      - alert: TallyDBRangeWithoutLeader
        expr: min_over_time(tallydb_leaderless_replicas[1m]) > 0 and tallydb_ready == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds ranges that have no leader."
      # Leaders that cannot commit take turns, so this looks at all nodes, and across the elections.
      - alert: TallyDBRangeNotCommitting
        expr: max by (job) (max_over_time(tallydb_stalled_replicas[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A range has a leader, but its log is not committing."
      - alert: TallyDBMergeStuck
        expr: max by (job) (tallydb_stuck_merge_replicas) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A range is closed for a merge that can neither finish nor be undone."
      - alert: TallyDBLinkBroken
        expr: tallydb_broken_link == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The link between {{ $labels.instance }} and node {{ $labels.peer }} is broken."
      - alert: TallyDBNodeSlow
        expr: max without (verdict) (tallydb_suitability{verdict=~"slow|probation"}) == 1
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps its peers waiting, or did not long ago."
      # No delay, since the nodes stop serving at `token_grace`. One that is merely cut off does not count.
      - alert: TallyDBTokensStale
        expr: count by (job) (tallydb_tokens_age_seconds > 15) > count by (job) (tallydb_tokens_age_seconds) / 2
        labels: {severity: page}
        annotations:
          summary: "Most nodes cannot read the list of tokens, and will refuse every token but the root's."
      - alert: TallyDBRequestsFailing
        expr: |
          sum by (job) (rate(tallydb_request_problems_total{code=~"unavailable|clock_uncertain|outcome_unknown"}[2m]))
            / sum by (job) (rate(tallydb_request_seconds_count[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of HTTP and gRPC requests fail."
      - alert: TallyDBLeasesFlapping
        expr: increase(tallydb_leases_lost_total[2m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps losing leases."

  - name: tallydb-time
    rules:
      - alert: TallyDBClockUncertain
        expr: tallydb_clock_epsilon_seconds > 0.02
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a wide clock, and its commits wait twice its ε."
      - alert: TallyDBClockStepped
        expr: increase(tallydb_clock_steps_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The time sources of {{ $labels.instance }} stepped."
      - alert: TallyDBClockQuarantined
        expr: tallydb_clock_quarantined == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not serve, because its clock cannot be trusted."
      - alert: TallyDBClockBehind
        expr: tallydb_clock_behind == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses requests, because its clock is behind timestamps that are in use."
      - alert: TallyDBLanesRunningOut
        expr: min by (job) (tallydb_free_timestamp_lanes) < count by (job) (tallydb_free_timestamp_lanes)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "There are too few free lanes of timestamps for every node to reboot."
      - alert: TallyDBClocksNearLimit
        expr: |
          quantile by (job) (0.5, clamp_max(tallydb_clock_epsilon_seconds / tallydb_clock_epsilon_limit_seconds, 1)) > 0.4
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Most clocks are nearing the uncertainty at which nodes refuse to serve."
      - alert: TallyDBSafeTimeLagging
        expr: tallydb_safe_time_lag_seconds > 10
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot serve audits or stale reads of the last seconds."

  - name: tallydb-load
    rules:
      - alert: TallyDBCommitsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tallydb_commit_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "More than 1% of commits take over 50 ms."
      - alert: TallyDBOverloaded
        expr: sum without (reason) (rate(tallydb_overloads_total[2m])) > 1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing work."
      - alert: TallyDBNodeThreadBusy
        expr: rate(tallydb_turn_seconds_sum[5m]) > 0.85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is near the most that one node can do."
      - alert: TallyDBRedirectStorm
        expr: |
          sum by (job) (rate(tallydb_redirects_total[2m]))
            > 10 + 0.05 * sum by (job) (rate(tallydb_commits_total[2m]) + rate(tallydb_reads_total[2m]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Over 5% of calls go to the wrong node."
      - alert: TallyDBMoveStuck
        expr: tallydb_moving_ranges > 0 and rate(tallydb_snapshot_sent_bytes_total[5m]) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is moving a replica, but sends no data."

  - name: tallydb-disks
    rules:
      - alert: TallyDBDiskSlow
        expr: |
          histogram_quantile(0.99, rate(tallydb_log_write_seconds_bucket[5m])) > 0.1
            or tallydb_log_stall_seconds > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is slow to write its log."
      - alert: TallyDBDiskFilling
        expr: predict_linear(tallydb_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} will run out of space within a week."
      - alert: TallyDBArchiveBehind
        expr: tallydb_archive_lag_seconds > 3600
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "History on {{ $labels.instance }} is over an hour late for the archive."
      - alert: TallyDBArchiveHasUnnamedFiles
        expr: max_over_time(tallydb_archive_unnamed_files[1m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has stopped archiving, because it has found another history's files."
      - alert: TallyDBArchiveUnreadable
        expr: increase(tallydb_archive_failed_reads_total[5m]) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot read old history from the archive."
      - alert: TallyDBDiskNearlyFull
        expr: tallydb_disk_room_ratio < 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."
      - alert: TallyDBDiskFull
        expr: max_over_time(tallydb_disk_full[1m]) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has only its disk's reserve left."
      - alert: TallyDBWritesRefusedForRoom
        expr: sum by (job) (tallydb_disk_full_ranges) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges refuse new writes, because their disks are full."

      - alert: TallyDBBackupOld
        expr: min by (job) (tallydb_backup_age_seconds) > 26 * 3600 unless max by (job) (tallydb_standby_lag_seconds) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The newest complete backup is over a day old, or there is none."
      - alert: TallyDBStandbyBehind
        expr: max by (job) (tallydb_standby_lag_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The standby is over a minute behind its source."
      - alert: TallyDBTimeServerDown
        expr: max by (job, source) (tallydb_time_source_up) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "No node hears from the time server {{ $labels.source }}."
      - alert: TallyDBTokenExpiring
        expr: min by (job) (tallydb_token_left_seconds) < 3 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A token expires within three days."
      - alert: TallyDBCertificateExpiring
        expr: tallydb_certificate_left_seconds < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a certificate that expires within a month."
