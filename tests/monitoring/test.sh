#!/usr/bin/env bash
# Checks the alert rules, the dashboard, and a real node's metrics and log. Run by `make test-monitoring`.
set -euo pipefail
cd "$(dirname "$0")/../.."
alerts=deploy/monitoring/alerts.yml
alert_tests=tests/monitoring/alerts.test.yml
dashboard=deploy/monitoring/dashboard.json
guide=docs/operators/monitoring.md
fail() { echo "monitoring: $*" >&2; exit 1; }

promtool check config deploy/monitoring/prometheus.yml
promtool check rules --lint-fatal $alerts
promtool test rules $alert_tests tests/monitoring/gaps.test.yml
for alert in $(grep -oP 'alert: \K\w+' $alerts); do
    grep -qw "$alert" $alert_tests || fail "$alert has no test"
    grep -qw "${alert#TallyDB}" $guide || fail "$alert is not explained"
done

# Each query is checked as a rule, with values in place of Grafana's variables.
jq '{groups: [{name: "dashboard", rules: [.panels[] | .id as $panel | .targets[]? |
    {record: "panel\($panel):\(.refId)", expr: .expr | gsub("[$]__rate_interval"; "1m")}]}]}' $dashboard |
    promtool check rules --lint-fatal /dev/stdin

# One request that succeeds and one that fails, since those metrics appear with their first.
ask() { curl --noproxy '*' --silent --show-error --retry 20 "$LAB_HTTP$1" "${@:2}"; }
ask /v1/accounts --json '{"id": 1}' >/dev/null
ask /v1/accounts --json '{"id": 1, "currency": "EUR"}' >/dev/null
page=$(ask /metrics --fail)
promtool check metrics <<<"$page"

for metric in $(grep -ohP '(tallydb|process)_\w+' $alerts $dashboard $guide | sort -u); do
    grep -qP "^(# TYPE )?$metric[ {]" <<<"$page" || fail "no node has $metric"
done
jq -r '.panels[].targets[]? | [(.expr | scan("(?:tallydb|process)_\\w+"))][0] + " " + (.legendFormat // "" | scan("{{(\\w+)}}")[0])' $dashboard |
    while read -r metric label; do
        [ "$label" = instance ] || grep -qP "^$metric\{(.*,)?$label=" <<<"$page" || fail "$metric has no label $label"
    done
for metric in $(grep -oP '^# TYPE \K\w+' <<<"$page"); do
    grep -qw "$metric" $guide || fail "$metric is not in $guide"
done

jq --exit-status --slurp 'all(.timestamp and .level and .message) and any(.message == "recovered")' \
    "$TALLYDB_DIR/logs/node1.log" >/dev/null || fail "the log is not JSON lines"
echo "monitoring: ok"
