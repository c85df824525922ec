# Bug 320: a wrong clock on the console's node blamed the others, and then froze the charts

Found by: a tester of the console (a model), in Chromium. 05fafd51 had it.

## How it showed

With its node's clock 2 s ahead, it showed the four sound nodes as silent. After a skew of 60 s was mended, the charts stood still for a minute.

## Cause

An overview was dated by that node's clock, even in quarantine. The page judged silence by that date, and dropped each frame that was no later than the last.

## Fix

An overview is dated by the directory's leaseholder, whose clock its peers have agreed with. A node whose clock has failed is named for that, whatever its reports' dates say.
If the date does go back, the frames that lie ahead of it are the ones to go.

## Test

"a wrong clock on the console's node", in `crates/io/server/console/test/hazards.js`, which failed without the fix.

## Cost

One more call to the directory for each overview.
