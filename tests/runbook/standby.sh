# shellcheck shell=bash disable=SC2154,SC2034 # It is part of test.sh, and the page's commands use its variables.
# Follows "A standby cluster" with the page's own commands. Each standby is a secure lab of one node.

on_standby_page() { runbook=$deploy/../docs/operators/standby.md commands_of "$@"; }
supervise() { run "$1" "$1.log" eval "exec \"\$tallydb\" $(on_standby_page "## Set one up" "$2" | sed 's/^tallydb //')"; }
has_caught_up() { [[ $(tallydb status "${standby[@]}") == *"This is a standby"* ]] && grep -q 'The standby has' follower.log; }

found_standby() {
    "$tallydb" lab up --dir "$work/standby" --nodes 1 --memory-mib 256 --secure >/dev/null
    read -ra standby < <(jq -r '"--address \(.nodes[0].grpc) --ca \(.ca) --token \(.tokens.admin)"' standby/lab.json)
    rm -f follower.log; supervise follower 2
    await has_caught_up
    refused tallydb balance 1 "${standby[@]}" --timeout 2s
}

drop_standby() {
    wait "${pids[follower]}"
    "$tallydb" lab down --dir "$work/standby" >/dev/null; rm -r "$work/standby"
}

switch_clusters() {
    local source=(--address "$TALLYDB_ADDRESS" --token "$TALLYDB_TOKEN") place=$work/layers standby till said before
    till=$("$tallydb" token create till --role app)
    supervise backups 1; await grep -q Saved backups.log

    say "  after a disaster, which the source here survives"
    found_standby; before=$(books)
    said=$(eval "$(on_standby_page "## After a disaster" 2)")
    [[ $said == *"was not final"* && $(tallydb account list --json "${standby[@]}" | jq -c 'del(.timestamp)') == "$before" ]]
    drop_standby

    say "  a planned switch"
    found_standby; pay last; before=$(books)
    eval "$(on_standby_page "## A planned switch" 1)"
    said=$(eval "$(on_standby_page "## A planned switch" 2)")
    [[ $said == *"was final"* && $(tallydb account list --json "${standby[@]}" | jq -c 'del(.timestamp)') == "$before" ]]
    refused pay fenced
    tallydb transfer send --id fenced 2001=-5 3001=5 "${standby[@]:0:4}" --token "$till" >/dev/null
    drop_standby
}
