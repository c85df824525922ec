package feed

import (
	"fmt"
	"math"
	"reflect"
	"sort"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

// Check wants the last reading to equal the commits that the other workloads' histories prove, and every
// other page to be exactly its part of that reading. It also returns the pages' moments.
func Check(ops []Op, commits []history.Commit, openings map[uint64]check.Opening) (found check.Violations, moments []check.Moment) {
	var all []history.Change
	for _, op := range ops {
		if op.Final && op.Result == history.Answered {
			all = append(all, op.Changes...)
		}
	}
	shown := compare(all, commits, openings, &found)
	for i, op := range ops {
		found.Weigh(op.Attempt, &ops[i])
		if op.Result != history.Answered {
			if op.Settled() {
				found.Add(check.Interface, "%v", op)
			}
			continue
		}
		judgePage(op, all, shown, &found)
		if n := len(op.Changes); n > 0 {
			moments = append(moments, check.Read(op.Attempt, op.Changes[n-1].Timestamp, 0, false, op.brief()))
		}
	}
	return found, moments
}

func (op Op) brief() string {
	return fmt.Sprintf("the page %+v through %d (%d changes, by %s, %+v, restored to %d)", op.Query, op.Through, len(op.Changes), op.Via, op.Attempt, op.Restored)
}

// same takes an empty list of legs for none, since gRPC cannot tell them apart.
func same(a, b history.Change) bool {
	if len(a.Legs) == 0 && len(b.Legs) == 0 {
		a.Legs, b.Legs = nil, nil
	}
	return reflect.DeepEqual(a, b)
}

type name struct {
	kind, id string
	owner    uint64
}

// compare matches the whole feed with the commits, and says when each change was first shown to a client.
func compare(all []history.Change, commits []history.Commit, openings map[uint64]check.Opening, found *check.Violations) (shown []time.Duration) {
	unseen, opened := map[name]history.Commit{}, map[uint64]bool{}
	for _, c := range commits {
		unseen[name{c.Kind, c.ID, c.Owner()}] = c
	}
	var last history.Commit
	for _, change := range all {
		n := name{change.Kind, change.ID, change.Owner()}
		c, known := unseen[n]
		delete(unseen, n)
		switch opening, sent := openings[change.Account]; {
		case change.Kind == "account_opened" && sent && !opened[change.Account]:
			opened[change.Account], c.Shown = true, math.MaxInt64
			if opening.Currency == "" {
				opening.Currency = "USD"
			}
			if change.Timestamp <= opening.Absent || change.Timestamp > opening.Present ||
				change.Currency != opening.Currency || change.AllowNegative != opening.AllowNegative {
				found.Add(check.Feed, "it has %v for %+v", change, opening)
			}
		case !known:
			c.Shown = math.MaxInt64
			found.Add(check.Feed, "it has %v twice, or that never committed", change)
		case !same(change, c.Change):
			found.Add(check.Feed, "it has %v for %v", change, c.Change)
		}
		if change.Timestamp < last.Timestamp || change.Timestamp == last.Timestamp && c.Place < last.Place {
			found.Add(check.Feed, "it has %v after %v", change, last.Change)
		}
		last, shown = history.Commit{Change: change, Place: c.Place}, append(shown, c.Shown)
	}
	for _, c := range unseen {
		found.Add(check.Feed, "it lacks %v", c.Change)
	}
	for id, opening := range openings {
		if !opened[id] && opening.Present != math.MaxInt64 {
			found.Add(check.Feed, "it lacks the opening of %+v", opening)
		}
	}
	return shown
}

func judgePage(op Op, all []history.Change, shown []time.Duration, found *check.Violations) {
	count := func(t int64) int {
		if op.Restored != 0 && t > op.Restored {
			t = op.Restored
		}
		return sort.Search(len(all), func(i int) bool { return all[i].Timestamp > t })
	}
	if op.Through < op.After {
		found.Add(check.Feed, "%s goes backwards", op.brief())
		return
	}
	got, end := op.Changes, count(op.Through)
	for i := count(op.After); i < end; i++ {
		if want := all[i]; op.covers(want) {
			if len(got) == 0 || !same(got[0], want) {
				found.Add(check.Feed, "%s should have %v, where it has %.300v", op.brief(), want, fmt.Sprint(got))
				return
			}
			got = got[1:]
		}
	}
	if len(got) > 0 {
		found.Add(check.Feed, "%s should not have %v", op.brief(), got[0])
	}
	n := len(op.Changes)
	if n > op.Limit && op.Changes[n-1].Timestamp > op.Changes[op.Limit-1].Timestamp {
		found.Add(check.Feed, "%s is over its limit", op.brief())
	}
	if upToDate := op.Via != "stream" && (n == 0 || op.WaitMs == 0 && n < op.Limit); !upToDate {
		return
	}
	for i, last := end, count(math.MaxInt64); i < last; i++ {
		if shown[i] < op.Call && op.covers(all[i]) {
			found.AddOfRealTime(check.Feed, "%s is not full, but ends before %v, which was acknowledged at %v", op.brief(), all[i], shown[i])
			return
		}
	}
}

func (q Query) covers(change history.Change) bool {
	return q.First <= change.Owner() && change.Owner() <= q.Last
}
