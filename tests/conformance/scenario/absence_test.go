package scenario

import (
	"testing"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
)

func TestReplicasThatLeaveAZoneAndReturnAreFound(t *testing.T) {
	on := func(nodes ...int) (ranges []api.Range) {
		for start := uint64(remote); len(ranges) <= idleRanges/10; {
			ranges = append(ranges, api.Range{Start: &start, Replicas: nodes})
		}
		return ranges
	}
	if found := judgeAbsence(on(1, 2, 3), on(1, 2, 3), on(3, 2, 1)); len(found) > 0 {
		t.Errorf("a sound history has %v", found)
	}
	if !judgeAbsence(on(1, 2, 3), on(7, 2, 3), on(1, 2, 3)).Has(check.Zones) {
		t.Error("they went unnoticed")
	}
}
