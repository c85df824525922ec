# Bug 70: a dead node's news of broken links never expired

Found by: the audit of 4ba760e.

## How it showed

After two nodes had died one after the other, `status` named links that were sound, every survivor
counted as unfit, and frames for a replaced node could go through a dead one.

## Cause

A heartbeat carried the news before the round aged it, and the receiver kept the lower age. So the
survivors kept each other's copy young.

## Fix

Second-hand news is one round older when it arrives, as in any distance-vector protocol.

## Test

`a_dead_nodes_news_of_broken_links_expires`, in `crates/testing/sim/tests/broken_links.rs`.

## Cost

News travels fewer hops before it is forgotten: at least five, where a cell needs four.

## Attempts to break it

In the simulator, four of ten nodes died between 0 and 4 s apart. Twenty seconds later no survivor named a broken link.
