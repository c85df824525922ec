# Bug 459: settings that must agree could differ, and `status` passed

Found by: a tester of the operators' manuals (a model). 2fc6029d has it.

## How it showed

One node of five had another `epsilon_limit`, `retention`, `archive` and `[policy]`. The cluster served, `status` passed, and no log mentioned it.

## Cause

The manuals said that those must be the same on every node, but no node told another of its settings.

## Fix

Each report to the directory now has the node's release, its table of regions, and those settings by name (`crates/io/server/src/config/setup.rs`). `status` and the console fail on each that differs, and say which nodes have which value.
Values are compared as parsed, so `60m` equals `1h`. Different releases only get a note, since an upgrade passes through that.

A hash would be shorter, but could not say what differs. To refuse such a node would make every change of a setting stop the whole cluster.

## Cost

Each report is longer by the settings' text. `status` fails while a change of one is rolled out.

## Test

`each_setting_that_must_agree_is_compared`, and `status_fails_while_one_node_has_other_settings` on real nodes.
