package issuer

import (
	"fmt"
	"math"
	"sort"
	"time"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

// A fate is the one outcome of a write.
type fate struct {
	Write
	Receipt
	began time.Duration // when the first attempt that could have caused it was sent
	shown time.Duration // when a client first heard of it
}

func (f *fate) String() string { return history.JSON(f.Write) + ": " + history.JSON(f.Receipt) }

func findFates(ops []Op, found *check.Violations) map[string]*fate {
	fates := map[string]*fate{}
	for _, op := range ops {
		if op.Write == nil || op.Result != history.Answered {
			continue
		}
		if f := fates[op.Write.ID]; f == nil {
			fates[op.Write.ID] = &fate{*op.Write, *op.Receipt, op.Call, op.Return}
		} else if f.Receipt != *op.Receipt {
			found.Add(check.Once, "%v had a second outcome: %v", f, op)
		} else if op.Return < f.shown {
			f.shown = op.Return
		}
	}
	for _, op := range ops {
		if op.Write == nil {
			continue
		}
		// A day may be yet to end.
		f := fates[op.Write.ID]
		mayBeInvalid := op.Write.Verb == ClosePeriod
		switch {
		case op.InDoubt() || op.Result == history.Answered:
			if f != nil && op.Call < f.began {
				f.began = op.Call
			}
		case op.Result == history.Refused:
		case f != nil && f.shown < op.Call:
			found.Add(check.Once, "%v had a second outcome: %v", f, op)
		case op.Result != history.Invalid || !mayBeInvalid:
			found.Add(check.Interface, "%v", op)
		}
	}
	return fates
}

// Check judges a history in which no write is still in doubt. It leaves real time to check.Order.
func Check(ops []Op, zone *time.Location) (check.Violations, []check.Moment) {
	b := &books{zone: zone, accounts: map[uint64]*account{}, holds: map[string]*hold{}, originals: map[string]*original{}, tagged: map[string][]Item{}}
	type event struct {
		at    int64
		rank  int // at one timestamp: what took effect, then declines and reads
		apply func()
	}
	var (
		events  []event
		moments []check.Moment
	)
	fates := findFates(ops, &b.found)
	for _, f := range fates {
		f := f
		if moments = append(moments, check.Decided(f.began, f.shown, f.Timestamp, f)); f.declined() {
			events = append(events, event{f.Timestamp, 1, func() { b.decline(f) }})
		} else {
			events = append(events, event{f.Timestamp, 0, func() { b.commit(f) }})
		}
		if before := fates[f.Follows]; f.Follows != "" && (before == nil || before.Timestamp >= f.Timestamp) {
			b.found.AddOfRealTime(check.Batches, "%v should have followed %v", f, before)
		}
		if placed := fates[f.Hold]; placed != nil && placed.Timestamp >= f.Timestamp {
			b.found.Add(check.RealTime, "%v came before %v", f, placed)
			events = events[:len(events)-1]
		}
	}
	for i := range ops {
		op := &ops[i]
		if b.found.Weigh(op.Attempt, op); op.Read != nil && op.Settled() {
			events = append(events, event{op.moment(), 1, func() {
				shows, reaches := b.judge(*op)
				moments = append(moments, check.Read(op.Attempt, shows, reaches, op.Read.At == 0 && op.Restored == 0, op))
			}})
		}
	}
	sort.Slice(events, func(i, j int) bool {
		return events[i].at < events[j].at || events[i].at == events[j].at && events[i].rank < events[j].rank
	})
	for _, e := range events {
		e.apply()
	}
	return b.found, moments
}

// moment is the timestamp at which a read is judged. A list has none, and is judged at the end.
func (op Op) moment() int64 {
	for _, t := range []int64{op.Restored, op.Read.At, op.View.AsOf, op.View.Timestamp} {
		if t != 0 {
			return t
		}
	}
	return math.MaxInt64
}

// judge compares a read with the books, and returns its Shows and Reaches.
func (b *books) judge(op Op) (shows, reaches int64) {
	r, got, t := *op.Read, *op.View, op.moment()
	want, promise := got, check.Snapshots
	if r.Through != "" {
		promise = check.Periods
	}
	if isAbsent := r.Subject == OfHold && b.holds[r.Text] == nil; isAbsent || op.Result != history.Answered {
		if !isAbsent || op.Result != history.Missing {
			b.found.Add(check.Interface, "%v", op)
		}
		return 0, t
	}
	switch a := b.account(r.Account); r.Subject {
	case OfAccount:
		want.Balance, want.State = a.through(r.Through), a.state
		want.Available = want.Balance - a.balance + b.available(r.Account, t)
	case OfHold:
		h := b.holds[r.Text]
		promise, want.Status, want.Legs, want.ExpiresAt = check.Holds, h.status(t), h.totals.legs(), h.expiresAt
	case OfPeriods:
		promise, want.ClosedThrough = check.Periods, b.closedThrough
	case OfPrefix:
		var total int64
		for id, a := range b.accounts {
			if prefixOf(id) == r.Text {
				total += a.through(r.Through)
			}
		}
		promise, want.Totals = check.Audits, map[string]string{"USD": fmt.Sprint(total)}
	case OfClasses:
		// No name has a slash, so each account is a class by itself.
		promise, want.Groups = check.Audits, nil
		for _, id := range Accounts() {
			want.Groups = append(want.Groups, Group{nameOf(id), "1", map[string]string{"USD": fmt.Sprint(b.account(id).through(r.Through))}})
		}
		sort.Slice(want.Groups, func(i, j int) bool { return want.Groups[i].Prefix < want.Groups[j].Prefix })
	case OfTag:
		return b.judgeTag(op)
	case OfStatement:
		var entries []Item
		for _, e := range a.entries {
			if r.Through == "" || e.day <= r.Through {
				entries = append(entries, e.Item)
			}
		}
		b.compareLists(check.Statements, op, netEntries(reversed(got.Items)), entries)
	case OfFeed:
		b.compareLists(check.Feed, op, withMoney(got.Items), withMoney(b.feed))
	case OfActions:
		b.judgeActions(got.Items)
	}
	if r.Limit == 0 && history.JSON(got) != history.JSON(want) {
		b.found.Add(promise, "%v should have given %s", op, history.JSON(want))
	}
	return 0, t
}

func reversed(items []Item) (turned []Item) {
	for i := range items {
		turned = append(turned, items[len(items)-1-i])
	}
	return turned
}

// netEntries gives one entry for each transfer that changed the balance, however many legs the account had in it.
func netEntries(entries []Item) (net []Item) {
	for _, e := range entries {
		if last := len(net) - 1; last >= 0 && net[last].ID == e.ID && net[last].Timestamp == e.Timestamp {
			e.Amount, net = e.Amount+net[last].Amount, net[:last]
		}
		if e.Amount != 0 {
			net = append(net, Item{Timestamp: e.Timestamp, ID: e.ID, Amount: e.Amount})
		}
	}
	return net
}

// withMoney keeps the changes that move or hold something, with one leg for each account.
func withMoney(changes []Item) (kept []Item) {
	for _, change := range changes {
		if change.Legs = sumsOf(change.Legs).legs(); len(change.Legs) > 0 {
			kept = append(kept, change)
		}
	}
	return kept
}

// compareLists reports the first difference.
func (b *books) compareLists(promise check.Promise, op Op, got, want []Item) {
	line := func(items []Item, i int) string {
		if i < len(items) {
			return history.JSON(items[i])
		}
		return "nothing"
	}
	for i := 0; i < len(got) || i < len(want); i++ {
		if op.View = nil; line(got, i) != line(want, i) {
			b.found.Add(promise, "%v has %s as item %d of %d, and not %s", op, line(got, i), i, len(got), line(want, i))
			return
		}
	}
}

// judgeTag wants an unbroken run of the tag's transfers. It is as fresh as the first one that it lacks allows.
func (b *books) judgeTag(op Op) (shows, reaches int64) {
	all, got := b.tagged[op.Read.Text], reversed(op.View.Items)
	if len(got) > 0 {
		shows = got[len(got)-1].Timestamp
	} else if op.View.HasMore {
		return 0, math.MaxInt64
	}
	first, end := 0, sort.Search(len(all), func(i int) bool { return all[i].Timestamp > shows && op.Restored == 0 })
	if op.View.HasMore && end > len(got) {
		first = end - len(got)
	}
	for i := range got {
		got[i].Kind, got[i].Legs, got[i].Amount = "transfer", sumsOf(got[i].Legs).legs(), 0
	}
	if b.compareLists(check.Tags, op, got, all[first:end]); end < len(all) {
		return shows, all[end].Timestamp - 1
	}
	return shows, math.MaxInt64
}

// judgeActions wants each forced posting in the action log, at its own timestamp.
func (b *books) judgeActions(actions []Item) {
	logged := map[int64]bool{}
	for _, action := range actions {
		logged[action.Timestamp] = true
	}
	for _, t := range b.forced {
		if !logged[t] {
			b.found.Add(check.ActionLog, "the forced posting at %d is not in the log", t)
		}
	}
}
