package scenario

import (
	"testing"

	"tallydb/conformance/check"
)

func TestACommitBehindTheFeedIsFound(t *testing.T) {
	if found := judgeClosures([]closure{{through: 10, committed: 11, wasAhead: true}}); len(found) > 0 {
		t.Errorf("a sound history has %v", found)
	}
	if !judgeClosures([]closure{{through: 10, committed: 10, wasAhead: true}}).Has(check.Feed) {
		t.Error("it went unnoticed")
	}
}
