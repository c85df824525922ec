package check

import (
	"math"
	"sort"
	"time"

	"tallydb/conformance/history"
)

// A proof is an answer which showed that a timestamp had passed.
type proof struct {
	timestamp int64
	by        *history.Op
}

// The past holds, in order of arrival, each proof that went further than all before it.
type past []proof

func newPast(ops []history.Op, b books) past {
	var all, rising past
	for i := range ops {
		if ops[i].Result == history.Answered {
			all = append(all, proof{b.revealed(ops[i]), &ops[i]})
		}
	}
	sort.Slice(all, func(i, j int) bool { return all[i].by.Return < all[j].by.Return })
	for _, p := range all {
		if len(rising) == 0 || p.timestamp > rising[len(rising)-1].timestamp {
			rising = append(rising, p)
		}
	}
	return rising
}

func (p past) before(moment time.Duration) proof {
	if n := sort.Search(len(p), func(i int) bool { return p[i].by.Return >= moment }); n > 0 {
		return p[n-1]
	}
	return proof{}
}

// revealed is the latest timestamp that an answer proves to be past. A read proves that of the
// commits that it shows, but not of its own timestamp.
func (b books) revealed(op history.Op) (latest int64) {
	switch op.Kind {
	case history.Open, history.Transfer, history.Lookup:
		return op.Receipt.Timestamp
	case history.Clock:
		return op.Interval.Earliest - 1
	case history.Statement:
		if len(op.Page.Entries) > 0 {
			return op.Page.Entries[0].Timestamp
		}
	case history.Balances:
		for _, id := range op.Accounts {
			if a := b.accounts[id]; a != nil && a.at(op.Snapshot.Timestamp).Timestamp > latest {
				latest = a.at(op.Snapshot.Timestamp).Timestamp
			}
		}
	}
	return latest
}

// reach is the latest timestamp that an answer claiming to be current can stand for.
func (b books) reach(op history.Op, fates fates) int64 {
	switch {
	case op.Kind == history.Lookup && op.Result == history.Missing && fates.named[*op.Identity] != nil:
		return fates.named[*op.Identity].Timestamp - 1
	case op.Result != history.Answered || op.At != 0 || op.Before != 0:
	case op.Kind == history.Balances:
		return op.Snapshot.Timestamp
	case op.Kind == history.Audit:
		return op.Audit.Timestamp
	case op.Kind == history.Clock:
		return op.Interval.Latest
	case op.Kind == history.Statement:
		return b.trueUntil(op)
	}
	return math.MaxInt64
}

// checkRealTime wants whatever starts after an answer to come after it in timestamp order too.
func checkRealTime(ops []history.Op, fates fates, b books, found *Violations) {
	past := newPast(ops, b)
	for _, f := range fates.all {
		if p := past.before(f.began); f.Timestamp <= p.timestamp {
			found.Add(RealTime, "%v is stamped no later than %d, known from %.600v", f, p.timestamp, p.by)
		}
	}
	for _, op := range ops {
		if p := past.before(op.Call - op.Staleness); b.reach(op, fates) < p.timestamp {
			found.Add(RealTime, "%.600v is older than %d, known from %.600v", op, p.timestamp, p.by)
		}
	}
}
