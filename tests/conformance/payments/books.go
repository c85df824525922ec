package payments

import (
	"fmt"
	"sort"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

// A fate is the one outcome of a write.
type fate struct {
	Write
	Receipt
	request *Request
	place   int           // in the request
	began   time.Duration // when the first attempt that could have caused it was sent
	shown   time.Duration // when a client first heard of it

	// The replay fills these in.
	moved     []api.Leg
	details   Details // as look-ups show them: a capture has some of its hold's
	captures  []*fate
	ending    *fate
	reversals []*fate
}

func (f *fate) String() string {
	return fmt.Sprintf("%s: %+v (%s %d of %d, sent at %v, shown at %v)",
		history.JSON(f.Write), f.Receipt, f.request.Mode, f.place+1, len(f.request.Writes), f.began, f.shown)
}

// findFates boils each write's attempts down to its outcome, and can report those that disagree.
func findFates(ops []Op, found *check.Violations) map[key]*fate {
	if found == nil {
		found = new(check.Violations)
	}
	fates, began := map[key]*fate{}, map[key]time.Duration{}
	for _, op := range ops {
		if op.Request == nil || op.Request.Doom != "" {
			continue
		}
		for i, outcome := range op.Outcomes {
			w := op.Request.Writes[i]
			if first, ok := began[w.key()]; (!ok || op.Call < first) && (outcome.attempt().InDoubt() || outcome.Result == history.Answered) {
				began[w.key()] = op.Call
			}
			switch f := fates[w.key()]; {
			case outcome.Result != history.Answered:
			case f == nil:
				fates[w.key()] = &fate{Write: w, Receipt: outcome.Receipt, request: op.Request, place: i, shown: op.Return}
			case f.Receipt != outcome.Receipt:
				found.Add(check.Once, "%v had a second outcome: %v", f, op)
			case op.Return < f.shown:
				f.shown = op.Return
			}
		}
	}
	for k, f := range fates {
		f.began = began[k]
	}
	return fates
}

type account struct {
	api.Account
	entries []Entry // oldest first
	holds   []*fate
}

func (a *account) count(t int64) int {
	return sort.Search(len(a.entries), func(i int) bool { return a.entries[i].Timestamp > t })
}

func (a *account) balance(t int64) int64 {
	if n := a.count(t); n > 0 {
		return a.entries[n-1].Balance
	}
	return 0
}

func (a *account) available(t int64) int64 { return a.availableAfter(t, t) }

// availableAfter is what is available at t, if nothing was written after an earlier timestamp, as in a restored cluster.
func (a *account) availableAfter(last, t int64) int64 {
	available := a.balance(last)
	for _, hold := range a.holds {
		if status, _ := hold.statusAt(last); status == "held" && hold.ExpiresAt > t {
			available += remainder(hold.Legs, hold.captures, last, -1)[a.ID]
		}
	}
	return available
}

// statusAt is a hold's status and since when it had that, or "" before it was placed.
func (f *fate) statusAt(t int64) (status string, since int64) {
	switch {
	case f.Timestamp > t:
		return "", 0
	case f.ending != nil && f.ending.Timestamp <= t:
		return f.ending.Status, f.ending.Timestamp
	case !f.declined() && f.ExpiresAt <= t:
		return "expired", f.ExpiresAt
	}
	return f.Status, f.Timestamp
}

// remainder is what is left of some legs at a timestamp, by account, after captures (sign -1) or reversals (+1).
func remainder(whole []api.Leg, parts []*fate, t, sign int64) map[uint64]int64 {
	left := map[uint64]int64{}
	for _, leg := range whole {
		left[leg.Account] = leg.Amount
	}
	for _, part := range parts {
		for _, leg := range part.moved {
			if part.Timestamp <= t {
				left[leg.Account] += sign * leg.Amount
			}
		}
	}
	return left
}

func legsOf(amounts map[uint64]int64) (legs []api.Leg) {
	for id, amount := range amounts {
		if amount != 0 {
			legs = append(legs, api.Leg{Account: id, Amount: amount})
		}
	}
	return api.Canonical(legs)
}

func abs(amount int64) int64 {
	if amount < 0 {
		return -amount
	}
	return amount
}

type books struct {
	accounts  map[uint64]*account
	fates     map[key]*fate
	transfers map[api.Identity]*fate // with captures, under the id that statements show
	owners    map[string]*fate       // by reference
	found     check.Violations
}

// newBooks replays the outcomes in timestamp order, and judges each.
func newBooks(accounts []api.Account, ops []Op) *books {
	b := &books{accounts: map[uint64]*account{}, transfers: map[api.Identity]*fate{}, owners: map[string]*fate{}}
	for _, a := range accounts {
		b.accounts[a.ID] = &account{Account: a}
	}
	b.fates = findFates(ops, &b.found)
	var all []*fate
	for _, f := range b.fates {
		all = append(all, f)
	}
	sort.Slice(all, func(i, j int) bool {
		if all[i].Timestamp != all[j].Timestamp {
			return all[i].Timestamp < all[j].Timestamp
		}
		if all[i].declined() != all[j].declined() {
			return all[j].declined()
		}
		return all[i].place < all[j].place
	})
	for _, f := range all {
		if f.details = f.Details; f.declined() {
			b.decline(f)
		} else {
			b.commit(f)
		}
	}
	return b
}

var promiseOf = map[string]check.Promise{
	"insufficient_funds": check.Decisions, "reference_taken": check.References, "exceeds_original": check.Reversals,
	"no_original": check.Reversals, "batch_declined": check.Batches,
}

func (b *books) blame(reason string, format string, args ...any) {
	promise := promiseOf[reason]
	if promise == "" {
		promise = check.Holds
	}
	b.found.Add(promise, format, args...)
}

// An obstacle is a reason for declining, with the account that a receipt has to name, if the documents say which.
type obstacle struct {
	reason  string
	account uint64
}

// obstacles gives every reason for which a write could be declined at its timestamp, once some earlier ones are made.
func (b *books) obstacles(f *fate, earlier []Write) map[obstacle]bool {
	reasons, t := map[obstacle]bool{}, f.Timestamp
	if f.Hold != "" {
		hold := b.fates[key{Identity: f.hold()}]
		if status, _ := hold.statusAt(t); status != "held" {
			reasons[obstacle{reason: "hold_" + status}] = true
		}
		left := remainder(hold.Legs, hold.captures, t, -1)
		for _, leg := range f.Legs {
			if abs(leg.Amount) > abs(left[leg.Account]) {
				reasons[obstacle{reason: "exceeds_hold"}] = true
			}
		}
		return reasons
	}
	gained, reversed := map[uint64]int64{}, map[uint64]int64{}
	for _, w := range earlier {
		for _, leg := range w.Legs {
			if gained[leg.Account] += leg.Amount; w.Reverses != nil && f.Reverses != nil && *w.Reverses == *f.Reverses {
				reversed[leg.Account] += leg.Amount
			}
		}
	}
	for _, leg := range f.Legs {
		if a := b.accounts[leg.Account]; leg.Amount < 0 && !a.AllowNegative && a.available(t)+gained[a.ID]+leg.Amount < 0 {
			reasons[obstacle{"insufficient_funds", leg.Account}] = true
		}
	}
	if b.owners[f.Reference] != nil {
		reasons[obstacle{reason: "reference_taken"}] = true
	}
	if f.Reverses == nil {
		return reasons
	}
	original := b.transfers[*f.Reverses]
	if original == nil || original.declined() {
		reasons[obstacle{reason: "no_original"}] = true
		return reasons
	}
	left := remainder(original.moved, original.reversals, t, 1)
	for _, leg := range f.Legs {
		if after := left[leg.Account] + reversed[leg.Account] + leg.Amount; after*leg.Amount > 0 {
			reasons[obstacle{"exceeds_original", leg.Account}] = true
		}
	}
	return reasons
}

// precedence is below zero for the reasons that an atomic batch gives ahead of all others.
var precedence = map[string]int{"reference_taken": -2, "exceeds_original": -1}

// judgeCulprit requires that no other transfer of a declined batch should have been blamed.
func (b *books) judgeCulprit(f *fate) {
	all, own := f.request.Writes, precedence[f.Reason]
	for i, w := range all {
		for o := range b.obstacles(&fate{Write: w, Receipt: f.Receipt}, all[:i]) {
			if other := precedence[o.reason]; o.reason != "no_original" && (other < own || other == own && i < f.place) {
				b.found.Add(check.Batches, "%v is blamed, though %v was true of %s", f, o, history.JSON(w))
			}
		}
	}
}

func (b *books) decline(f *fate) {
	if f.Verb == Pay || f.Verb == Capture && f.ID != f.Hold {
		b.transfers[f.Identity] = f
	}
	var earlier []Write
	if f.request.Mode == Atomic {
		if f.Reason == "batch_declined" { // See judgeBatch.
			return
		}
		earlier = f.request.Writes[:f.place]
		b.judgeCulprit(f)
	}
	if reasons := b.obstacles(f, earlier); !reasons[obstacle{f.Reason, f.Blamed}] && !reasons[obstacle{reason: f.Reason}] {
		b.blame(f.Reason, "%v is not true, where %v would be", f, reasons)
	}
	if owner := b.owners[f.Reference]; owner != nil && owner.shown < f.began && f.Reason != "reference_taken" {
		b.found.Add(check.References, "%v should name the reference, which %v had taken", f, owner)
	}
}

func (b *books) commit(f *fate) {
	for o := range b.obstacles(f, nil) {
		b.blame(o.reason, "%v took effect despite %v", f, o)
	}
	if f.Status != map[Verb]string{Pay: "committed", Hold: "held", Capture: "captured", Void: "voided"}[f.Verb] {
		b.found.Add(check.Interface, "%v has the wrong status", f)
	}
	if f.Reference != "" && b.owners[f.Reference] == nil {
		b.owners[f.Reference] = f
	}
	hold := b.fates[key{Identity: f.hold()}]
	if hold != nil {
		if f.details.Metadata = hold.Metadata; f.ID == f.Hold {
			f.details.Reference = hold.Reference
		}
	}
	switch f.moved = f.Legs; f.Verb {
	case Hold:
		for _, leg := range f.Legs {
			if leg.Amount < 0 {
				b.accounts[leg.Account].holds = append(b.accounts[leg.Account].holds, f)
			}
		}
		if f.ExpiresAt != f.Timestamp+f.LifeMs*1e6 {
			b.found.Add(check.Holds, "%v has the wrong expiry", f)
		}
	case Pay:
		if f.Reverses != nil && b.transfers[*f.Reverses] != nil {
			b.transfers[*f.Reverses].reversals = append(b.transfers[*f.Reverses].reversals, f)
		}
		b.post(f)
	case Capture:
		if f.Legs == nil {
			f.moved = legsOf(remainder(hold.Legs, hold.captures, f.Timestamp, -1))
		}
		hold.captures = append(hold.captures, f)
		b.post(f)
	}
	if hold != nil && !f.Partial && hold.ending == nil {
		hold.ending = f
	}
}

func (b *books) post(f *fate) {
	b.transfers[f.Identity] = f
	for _, leg := range f.moved {
		a := b.accounts[leg.Account]
		entry := api.Entry{Identity: f.Identity, Amount: leg.Amount, Balance: a.balance(f.Timestamp) + leg.Amount, Timestamp: f.Timestamp}
		a.entries = append(a.entries, Entry{entry, f.details})
	}
}

// Commits lists the writes that took effect.
func Commits(accounts []api.Account, ops []Op) (commits []history.Commit) {
	b := newBooks(accounts, ops)
	for _, f := range b.fates {
		if f.declined() {
			continue
		}
		c := history.Commit{Shown: f.shown, Place: f.place, Change: history.Change{
			Kind: "transfer", Timestamp: f.Timestamp, Payer: f.Payer, ID: f.ID, Legs: f.moved, Hold: f.Hold, ExpiresAt: f.ExpiresAt,
			Metadata: f.details.Metadata, Reference: f.details.Reference, EffectiveAt: f.EffectiveAt, Reverses: f.Reverses,
			Final: f.Verb == Capture && !f.Partial,
		}}
		if f.Verb == Hold {
			c.Kind = "hold"
		} else if f.Verb == Void {
			c.Kind, c.Hold, c.Legs = "void", "", b.fates[key{Identity: f.hold()}].Legs
		}
		commits = append(commits, c)
	}
	return commits
}
