package scenario

import (
	"fmt"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/load"
)

const idleRanges = 40

// withManyRanges gives 25 nodes some idle ranges besides those of the load. It orders no lease transfer, since placement would then
// leave the busy ranges alone for a minute, and begin to spread them just as the zone returns.
func withManyRanges(r *run) {
	r.lab.Run("up", "--nodes", 25, "--memory-mib", 256)
	for band := 1; band < load.Bands; band++ {
		r.splitAt(uint64(band * load.BandWidth))
	}
	for i := uint64(0); i < idleRanges; i++ {
		r.splitAt(remote + i)
	}
}

// zoneAway kills the first zone, whose nodes have the lowest ids, for 45 s. Catching up is all that this may cost.
func zoneAway(r *run) {
	const settling = 20 * time.Second
	lost, rest := r.zoneOf(1)
	time.Sleep(2 * settling)
	before := r.ranges(rest[0])
	r.kill(lost...)
	r.load.AwaitProgress(rest[0])
	time.Sleep(45 * time.Second)
	meanwhile := r.ranges(rest[0])
	r.start(lost...)
	r.lab.AwaitReady()
	time.Sleep(settling)
	r.found = append(r.found, judgeAbsence(before, meanwhile, r.ranges(rest[0]))...)
}

// strays counts the idle ranges that are on no set of nodes which had a range before. The load goes on, so placement
// has other reasons to move a range from one cell to another, and a busy range is often on its way.
func strays(before, later []api.Range) (count int) {
	for _, held := range later {
		isInCell := false
		for _, earlier := range before {
			isInCell = isInCell || len(without(held.Replicas, earlier.Replicas...)) == 0
		}
		if !isInCell && held.Start != nil && *held.Start >= remote {
			count++
		}
	}
	return count
}

// judgeAbsence allows a tenth of the idle ranges to leave the cells.
func judgeAbsence(before, meanwhile, after []api.Range) (found check.Violations) {
	count := strays(before, meanwhile) + strays(before, after)
	if fmt.Printf("  %d idle ranges left the cells\n", count); 10*count > idleRanges {
		found.Add(check.Zones, "a zone's absence took idle ranges out of their cells %d times, and there are %d", count, idleRanges)
	}
	return found
}
