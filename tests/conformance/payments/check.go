package payments

import (
	"math"
	"strings"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

// Check compares every answer with the books, and returns their moments for the check of real-time order.
// It needs a history that ends with Finish.
func Check(accounts []api.Account, ops []Op) (check.Violations, []check.Moment) {
	b := newBooks(accounts, ops)
	var moments []check.Moment
	judged := map[*Request]bool{}
	for _, f := range b.fates {
		moments = append(moments, check.Decided(f.began, f.shown, f.Timestamp, f))
		if !judged[f.request] {
			judged[f.request] = true
			b.judgeBatch(f.request)
		}
	}
	for i, op := range ops {
		b.found.Weigh(op.Attempt, &ops[i])
		switch {
		case op.Request != nil:
			b.judgeAttempt(op)
		case op.Result == history.Answered || op.Result == history.Missing:
			shows, reaches := b.judgeRead(op)
			moments = append(moments, check.Read(op.Attempt, shows, reaches, op.Read.At == 0 && op.Restored == 0, &ops[i]))
		case op.Settled():
			b.found.Add(check.Interface, "%v", op)
		}
	}
	b.judgeNeedOfArchive(ops)
	return b.found, moments
}

// NeededArchive says whether the attempt was refused for lack of the archive.
func (op Op) NeededArchive() bool { return strings.Contains(op.Detail, "archive") }

// judgeNeedOfArchive wants neither a balance of the present to need the archive, nor the first try of a new id.
func (b *books) judgeNeedOfArchive(ops []Op) {
	tries := map[key]int{}
	for _, op := range ops {
		if op.Read != nil {
			if op.Read.Subject == OfAccount && op.Read.At == 0 && op.NeededArchive() {
				b.found.Add(check.Archive, "the present needed it: %v", op)
			}
			continue
		}
		isNew := true
		for _, w := range op.Request.Writes {
			tries[w.key()]++
			isNew = isNew && tries[w.key()] == 1 && w.Reverses == nil && w.Hold == ""
		}
		if isNew && op.NeededArchive() {
			b.found.Add(check.Archive, "a new id needed it: %v", op)
		}
	}
}

// judgeBatch looks at a batch of which some write has an outcome.
func (b *books) judgeBatch(r *Request) {
	first, culprits := b.fates[r.Writes[0].key()], 0
	for i, w := range r.Writes {
		f := b.fates[w.key()]
		switch {
		case r.Mode == Ordered && i > 0 && f != nil:
			if before := b.fates[r.Writes[i-1].key()]; before == nil {
				b.found.Add(check.Batches, "%v ran, though the transfer before it did not", f)
			} else if before.Timestamp >= f.Timestamp {
				b.found.AddOfRealTime(check.Batches, "%v did not come after %v", f, before)
			}
		case r.Mode != Atomic:
		case f == nil || first == nil || f.declined() != first.declined() || !f.declined() && f.Timestamp != first.Timestamp:
			b.found.Add(check.Batches, "an atomic batch came apart: %v, but %v", first, f)
			return
		case f.Timestamp != first.Timestamp:
			b.found.Add(check.Batches, "an atomic batch was declined at several timestamps: %v, but %v", first, f)
			return
		case f.Reason != "batch_declined":
			culprits++
		}
	}
	if r.Mode == Atomic && culprits == 0 {
		b.found.Add(check.Batches, "an atomic batch was declined for no reason: %v", first)
	}
}

// lacksFunds says whether the account that a decline names could not pay its leg.
func (b *books) lacksFunds(op Op, w Write, decline Receipt) bool {
	last := decline.Timestamp
	if op.Restored != 0 {
		last = op.Restored
	}
	for _, leg := range w.Legs {
		if a := b.accounts[leg.Account]; a.ID == decline.Blamed && leg.Amount < 0 && !a.AllowNegative {
			return a.availableAfter(last, decline.Timestamp)+leg.Amount < 0
		}
	}
	return false
}

// judgeAttempt looks at the answers that are no outcomes in the books.
func (b *books) judgeAttempt(op Op) {
	stopped := false
	for i, outcome := range op.Outcomes {
		w, doom := op.Request.Writes[i], op.Request.Doom
		if stopped && outcome.Code != "unavailable" {
			b.found.Add(check.Batches, "an ordered batch went on past a write with no outcome: %v", op)
		}
		stopped = stopped || op.Request.Mode == Ordered && op.Result == history.Answered && !outcome.attempt().Settled()
		switch {
		case outcome.Result == history.Malformed && op.Result != history.Malformed:
			b.found.Add(check.Interface, "%v", op)
		case !outcome.attempt().Settled():
		case doom == "conflict":
			if outcome.Result != history.Conflict {
				b.found.Add(check.Once, "no conflict with the transfer that has this id: %v", op)
			}
		case doom != "":
			if outcome.Reason != doom && (outcome.Reason != "insufficient_funds" || !b.lacksFunds(op, w, outcome.Receipt)) {
				b.blame(doom, "it should have been declined as %s: %v", doom, op)
			}
		case outcome.Result == history.Invalid && w.Reverses != nil:
			if original := b.transfers[*w.Reverses]; original != nil && !original.declined() && original.shown < op.Call {
				b.found.Add(check.Reversals, "%v could not be reversed: %v", original, op)
			}
		case outcome.Result == history.Conflict:
			b.found.Add(check.Once, "a conflict with no other write: %v", op)
		case outcome.Result != history.Answered:
			b.found.Add(check.Interface, "%v", op)
		}
	}
}

// horizon is the last timestamp of which the cluster that answered can know.
func (op Op) horizon() int64 {
	if op.Restored != 0 {
		return op.Restored
	}
	return math.MaxInt64
}

func (b *books) compare(promise check.Promise, op Op, got, want any) {
	if got, want := history.JSON(got), history.JSON(want); got != want {
		b.found.Add(promise, "%s through node %d at %v (restored to %d) gave %.600s, and not %.600s",
			history.JSON(op.Read), op.Node, op.Call, op.Restored, got, want)
	}
}

// judgeRead compares a read with the books, and returns its Shows and Reaches.
func (b *books) judgeRead(op Op) (shows, reaches int64) {
	r, identity := op.Read, api.Identity{Payer: op.Read.Account, ID: op.Read.ID}
	owner := b.owners[r.ID]
	switch r.Subject {
	case OfTransfer:
		return b.judgeTransfer(op, check.Once, b.transfers[identity])
	case OfHold:
		return b.judgeHold(op, check.Holds, b.fates[key{Identity: identity}])
	case OfHeld:
		return b.judgeHold(op, check.References, owner)
	case OfReference:
		if owner != nil { // A hold is found as a transfer once it has a capture with no id.
			owner = b.transfers[owner.Identity]
		}
		return b.judgeTransfer(op, check.References, owner)
	}
	if op.Result == history.Missing {
		b.found.Add(check.Durable, "an account is gone: %v", op)
		return 0, math.MaxInt64
	}
	a, t := b.accounts[r.Account], op.View.Timestamp
	if r.Subject == OfStatement {
		return b.judgeStatement(op, a)
	}
	if r.At != 0 {
		b.compare(check.Snapshots, op, t, r.At)
	}
	b.compare(check.Snapshots, op, []int64{t, op.View.Balance, op.View.Available}, []int64{t, a.balance(t), a.available(t)})
	return 0, t
}

func (b *books) judgeTransfer(op Op, promise check.Promise, f *fate) (shows, reaches int64) {
	switch absent := f == nil || f.Timestamp > op.horizon(); {
	case absent && op.Result == history.Missing:
		return 0, math.MaxInt64
	case absent:
		b.found.Add(check.NoEffect, "a transfer is there that no answer accounts for: %v", op)
		return 0, math.MaxInt64
	case op.Result == history.Missing:
		if f.shown < op.Call {
			b.found.Add(check.Durable, "%v is gone: %v", f, op)
		}
		return 0, f.Timestamp - 1
	}
	got := op.View.Record
	want := Record{Receipt: f.Receipt, Identity: f.Identity, Details: f.details, Legs: f.moved, Reverses: f.Reverses, Hold: f.Hold}
	switch {
	case !f.declined():
		want.Status = "committed"
	case f.Verb == Capture: // The documents do not say what else a declined capture shows.
		want.Legs, want.Details = got.Legs, got.Details
	default:
		want.Legs = f.Legs
	}
	b.compare(promise, op, got, want)
	return f.Timestamp, math.MaxInt64
}

func (b *books) judgeHold(op Op, promise check.Promise, hold *fate) (shows, reaches int64) {
	t := op.View.AsOf
	if op.Read.At != 0 {
		t = op.Read.At
	}
	switch absent := hold == nil || hold.Verb != Hold || t != 0 && hold.Timestamp > t; {
	case absent && op.Result == history.Missing:
		return 0, math.MaxInt64
	case absent:
		b.found.Add(promise, "there was no such hold: %v", op)
		return 0, math.MaxInt64
	case op.Result == history.Missing:
		if t != 0 || hold.shown < op.Call {
			b.found.Add(check.Durable, "%v is gone: %v", hold, op)
		}
		return 0, hold.Timestamp - 1
	}
	want := Record{Receipt: hold.Receipt, Identity: hold.Identity, Details: hold.Details, Legs: hold.Legs, AsOf: t}
	if want.Status, shows = hold.statusAt(t); want.Status != hold.Status {
		want.EndedAt = shows
	}
	for _, f := range hold.captures {
		if f.Timestamp <= t {
			want.Captures = append(want.Captures, Parcel{f.ID, f.Timestamp, f.moved})
		}
	}
	want.Captured = legsOf(remainder(nil, hold.captures, t, 1))
	b.compare(promise, op, op.View.Record, want)
	return shows, t
}

// judgeStatement wants all entries of the period. With no end it may stop anywhere that real-time order allows.
func (b *books) judgeStatement(op Op, a *account) (shows, reaches int64) {
	r, got := op.Read, append([]Entry(nil), op.View.Entries...)
	for i, j := 0, len(got)-1; i < j && !r.Oldest; i, j = i+1, j-1 {
		got[i], got[j] = got[j], got[i]
	}
	through := r.After
	if len(got) > 0 {
		shows, through = got[len(got)-1].Timestamp, got[len(got)-1].Timestamp
	}
	if r.At != 0 {
		through = r.At
	} else if op.Restored != 0 {
		through = op.Restored
	}
	first, end := a.count(r.After), a.count(through)
	if end < first {
		end = first
	}
	want := a.entries[first:end]
	for i, entry := range want {
		if !r.Details {
			entry.Details = Details{}
		}
		if i < len(got) && got[i] != entry {
			b.compare(check.Statements, op, got[i], entry)
			break
		}
	}
	b.compare(check.Statements, op, len(got), len(want))
	if end < len(a.entries) {
		return shows, a.entries[end].Timestamp - 1
	}
	return shows, math.MaxInt64
}
