# The rules after a time in which Prometheus did not run. promtool cannot stop evaluating, so
# that is staged by an interval that exceeds the look-back of 5 minutes.
rule_files: [../../deploy/monitoring/alerts.yml]
evaluation_interval: 10m
tests:
  - name: a was listed before its first start, and counts as one zone when it is down
    interval: 1m
    input_series:
      - {series: 'up{job="tallydb",instance="a"}', values: '0x2 1x60 0x60'}
      - {series: 'tallydb_info{job="tallydb",instance="a",zone="1"}', values: '_x3 1x60 stale'}
      - {series: 'tallydb_ready{job="tallydb",instance="a"}', values: '_x3 1x60 stale'}
      - {series: 'up{job="tallydb",instance="b"}', values: '1x120'}
      - {series: 'tallydb_info{job="tallydb",instance="b",zone="2"}', values: '1x120'}
      - {series: 'tallydb_ready{job="tallydb",instance="b"}', values: '1x120'}
      - {series: 'up{job="tallydb",instance="c"}', values: '1x120'}
      - {series: 'tallydb_info{job="tallydb",instance="c",zone="3"}', values: '1x120'}
      - {series: 'tallydb_ready{job="tallydb",instance="c"}', values: '1x120'}
    alert_rule_test:
      - {eval_time: 100m, alertname: TallyDBTwoZonesImpaired, exp_alerts: []}

  - name: a and b are down, and their zones are remembered
    interval: 1m
    input_series:
      - {series: 'up{job="tallydb",instance="a"}', values: '0x2 1x60 0x60'}
      - {series: 'tallydb_info{job="tallydb",instance="a",zone="1"}', values: '_x3 1x60 stale'}
      - {series: 'up{job="tallydb",instance="b"}', values: '1x60 0x60'}
      - {series: 'tallydb_info{job="tallydb",instance="b",zone="2"}', values: '1x60 stale'}
    alert_rule_test:
      - eval_time: 100m
        alertname: TallyDBTwoZonesImpaired
        exp_alerts:
          - exp_labels: {job: tallydb, severity: page}
            exp_annotations: {summary: "Nodes in 2 zones are not serving. A range needs three of its five."}
