package check

import (
	"math"
	"sort"
	"time"

	"tallydb/conformance/history"
)

// A Moment ties an answer of any workload to real time, so that all are held to one order.
type Moment struct {
	Call, Return time.Duration
	Shows        int64 // the latest timestamp that it proves to be past
	Reaches      int64 // nothing later than this may have been shown before it was called
	Decision     bool  // whether it needed a majority
	What         any
}

// Decided is the moment of a write's outcome.
func Decided(began, shown time.Duration, timestamp int64, what any) Moment {
	return Moment{began, shown, timestamp, timestamp - 1, true, what}
}

// Read is the moment of a read, which has to be up to date only if it is strong.
func Read(a history.Attempt, shows, timestamp int64, strong bool, what any) Moment {
	if !strong {
		timestamp = math.MaxInt64
	}
	return Moment{a.Call, a.Return, shows, timestamp, false, what}
}

// Order checks moments against each other, and against the load's transfers, clocks and outages.
func Order(moments []Moment, ops []history.Op) (found Violations) {
	for _, f := range findFates(ops, new(Violations)).all {
		moments = append(moments, Decided(f.began, f.shown, f.Timestamp, f))
	}
	for i, op := range ops {
		if op.Kind == history.Clock && op.Result == history.Answered {
			moments = append(moments, Moment{op.Call, op.Return, op.Interval.Earliest - 1, op.Interval.Latest, false, &ops[i]})
		}
		if op.Kind != history.Outage {
			continue
		}
		for _, m := range moments {
			if m.Decision && m.Call > op.Call && m.Return < op.Return {
				found.Add(NoGuessing, "%v was decided with %s", m.What, op.Detail)
			}
		}
	}
	sort.Slice(moments, func(i, j int) bool { return moments[i].Return < moments[j].Return })
	var rising []Moment
	for _, m := range moments {
		if len(rising) == 0 || m.Shows > rising[len(rising)-1].Shows {
			rising = append(rising, m)
		}
	}
	for _, m := range moments {
		n := sort.Search(len(rising), func(i int) bool { return rising[i].Return >= m.Call })
		if n > 0 && m.Reaches < rising[n-1].Shows {
			found.Add(RealTime, "%.700v reaches only %d, but %d was known from %.600v", m.What, m.Reaches, rising[n-1].Shows, rising[n-1].What)
		}
	}
	return found
}

// Weigh reports an attempt that had no answer in time, or one that is not allowed at all.
func (v *Violations) Weigh(a history.Attempt, op any) {
	switch a.Result {
	case history.Overdue:
		v.Add(Deadlines, "no answer: %v", op)
	case history.Malformed:
		v.Add(Interface, "%v", op)
	}
}

// Has says whether a promise is among those broken.
func (v Violations) Has(promise Promise) bool {
	for _, violation := range v {
		if violation.Promise == promise {
			return true
		}
	}
	return false
}
