# Bug 106: a range whose replicas are all damaged is not repaired

Found by: a run of the simulator.

## How it showed

In the simulator, each of three replicas had one bad page. Every record could be read on some node, but a minute later all three were still damaged.

## Cause

The unit of repair is a whole snapshot ([bug 11](bug-11-one-bad-bit-costs-a-store.md)), and no replica can read one.

## Fix

A damaged follower now fills the gaps in a damaged leader's snapshot from its own data (`crates/core/node/src/replicas/snapshot/receive.rs`). Each side reads up to
its next bad page, and the other goes on from there. Both views must be as of the same entry, so the leader holds its proposals back until the follower is level.
The repaired replica then takes the lease, and repairs the others.

Each replica evicts archived history in its own time, so two at one entry need not have the same data. But a record is either in the chunk of whichever gave that part, or in that one's
index of ids. So a follower that fills a gap also adds all of its own catalog. A bad page of an index cannot be filled from the other's, and is rebuilt from the archive, as in [bug 90](bug-90-large-payer-merge.md).

A page covers a span of keys, so the bad spans of two replicas can overlap, though they lack different records. Each run knows its span of time. The follower then gives all but the time of
its bad runs, and the leader adds that time (`crates/core/storage/src/paged/overlap.rs`).

A table file that was lost took with it all knowledge of what it had, and so overlapped everything. The manifest now has each run's *extent*, its span of keys and of time (`crates/core/storage/src/paged/extent.rs`).

## The limit that stays

The damage of every two replicas may overlap in both keys and time, though each record is on some node. A table that was lost before any manifest had its extent still overlaps everything,
and so does a lost index. Users' own keys are not divided by time, since a version and its tombstone must come from one replica.

Nothing is given up then, and the replicas take turns to serve what they can read. No repair is safe with what is stored, as [the last attempts](#tried-and-failed) show, so this is a stated limit.

## Test

`replicas_that_are_damaged_in_different_pages_repair_each_other`, at rest and under load.
`damaged_replicas_with_archived_history_repair_each_other`, `damaged_replicas_that_have_evicted_unequally_forget_no_id_in_their_repair`,
`replicas_whose_indexes_of_ids_are_all_damaged_are_repaired_from_the_archive` and `engines_whose_bad_pages_overlap_in_keys_but_not_in_time_repair_each_other`.
`answers_stay_the_same_when_damaged_engines_fill_each_others_gaps` compares random repairs with the model.
`an_engine_that_has_lost_an_old_table_makes_up_for_a_new_bad_page` and `engines_that_have_lost_tables_of_one_time_but_of_different_keys_repair_each_other` test the extents.
`engines_whose_damage_overlaps_in_both_keys_and_time_refuse_to_repair_each_other` tests the refusal.

`a_range_whose_replicas_are_all_damaged_keeps_them_and_says_so` damaged a random page on each node, which is now often repaired. It now damages the same record on all.

## Cost

Three new steps of a snapshot. While a range's leader and a follower are both damaged, its writes wait for 0.4 s in every 10 s. A replica that was put together has two indexes of ids until they are merged.
To rebuild an index reads the range's archived records. A snapshot can resume in a new way, which a node that does not know it takes for damage, and so gives that repair up.

## Tried and failed

The order of runs cannot stand in for a lost table's extent, since a replica that catches up writes old timestamps into new runs.
To merge whatever each replica can read was weighed, and not built: nothing would show that both had lost the same record, and its id could then be paid twice.
Where two extents overlap, all that survives is the same whether or not both lost tables had one more record there, such as a decline. So no repair is safe with what is stored today.

A count or a hash of each run's entries, in the manifest, could tell the two apart. It was weighed, and not built. A run has the keys of several ranges, which have different peers and are repaired one by one, so no one repair could add up to its figure.
A figure for each range would have to be kept right through splits, merges, evictions and the collection of old versions. A mistake there would accept a repair that lacks a record, where today the range refuses and a backup restores it.

## Attempts to break it

In 60 simulated runs, every one of three or five nodes had one or two bad blocks, chosen at random, while payments went on. A quarter of the runs had power cuts too.
Gaps were filled in 58. Only 25 were wholly repaired, and the rest once the blocks could be read again. The replicas and the books were right in all.

In 80 more runs the range had archived history, and the bad blocks were among those that a look-up of an id reads. In half of them one replica could not evict, and a fifth had power cuts. All but one were wholly repaired,
and that one once its blocks could be read again. No node had forgotten an id.

Two engines took the same writes and evicted at their own pace, or never. They were put together again and again, from earlier results too, with bad blocks, lost tables, splits and moves.
Of 8,606 repairs 7,617 finished, and every answer agreed with the model. The same check fails at once if the receiver's catalog is left out.

On three real nodes, one could not evict, and each had bytes flipped in its tables. In five such runs all replicas were repaired. In one of them the log showed the node that had evicted filling a gap of the one that had not,
and adding its 10,000 ids. Afterwards all retries, statements, past balances and audits were right under each leader, and so were a comparison of replicas and a backup. With only a dozen accounts,
whose rows were in a table of 3 KB, one bad byte there was not repaired in three runs. Such a table spans all keys and all time, which is the case that is still open.
