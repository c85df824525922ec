package wallet

import (
	"fmt"
	"math"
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
	began time.Duration // when the first attempt that could have caused it was sent
	shown time.Duration // when a client first heard of it
}

func (f *fate) String() string {
	return fmt.Sprintf("%+v: %+v (sent at %v, shown at %v)", f.Write, f.Receipt, f.began, f.shown)
}

// findFates boils each write's attempts down to its outcome, and can report those that disagree.
func findFates(ops []Op, found *check.Violations) map[key]*fate {
	if found == nil {
		found = new(check.Violations)
	}
	fates := map[key]*fate{}
	for _, op := range ops {
		if op.Write == nil || op.Result != history.Answered || !op.Receipt.remembered() {
			continue
		}
		switch f := fates[op.Write.key()]; {
		case f == nil:
			fates[op.Write.key()] = &fate{*op.Write, *op.Receipt, op.Call, op.Return}
		case f.Receipt != *op.Receipt || !f.same(*op.Write):
			found.Add(check.Once, "%v had a second outcome: %v", f, op)
		case op.Return < f.shown:
			f.shown = op.Return
		}
	}
	for _, op := range ops {
		if op.Write == nil {
			continue
		}
		f := fates[op.Write.key()]
		switch same := f != nil && f.same(*op.Write); {
		case op.Result == history.Conflict && (f == nil || same):
			found.Add(check.Once, "a conflict with no other write: %v", op)
		case op.Result == history.Missing:
			found.Add(check.Durable, "an account is gone: %v", op)
		case same && (op.InDoubt() || op.Result == history.Answered) && op.Call < f.began:
			f.began = op.Call
		}
	}
	return fates
}

// A standing is an account from some timestamp on.
type standing struct {
	since                int64
	balance, held, limit int64
	state                string
}

type label struct{ since, value int64 }

type account struct {
	api.Account
	standings []standing // these three are oldest first
	labels    []label
	entries   []api.Entry
	paid      []*fate // its transfers and holds
}

func (a *account) at(t int64) standing {
	return a.standings[sort.Search(len(a.standings), func(i int) bool { return a.standings[i].since > t })-1]
}

func (a *account) labelAt(t int64) label {
	return a.labels[sort.Search(len(a.labels), func(i int) bool { return a.labels[i].since > t })-1]
}

func (a *account) between(after, through int64) []api.Entry {
	count := func(t int64) int {
		return sort.Search(len(a.entries), func(i int) bool { return a.entries[i].Timestamp > t })
	}
	if after >= through {
		return nil
	}
	return a.entries[count(after):count(through)]
}

func (a *account) alter(t int64, edit func(*standing)) {
	next := a.at(t)
	if edit(&next); next != a.at(t) {
		next.since = t
		a.standings = append(a.standings, next)
	}
}

type books struct {
	accounts map[uint64]*account
	fates    map[key]*fate
	endings  map[key]*fate // by hold: the capture or void that took effect
	found    check.Violations
}

// newBooks replays the outcomes and expiries in timestamp order, and judges each outcome.
func newBooks(accounts []api.Account, ops []Op) *books {
	b := &books{accounts: map[uint64]*account{}, endings: map[key]*fate{}}
	for _, a := range accounts {
		b.accounts[a.ID] = &account{Account: a, standings: []standing{{since: math.MinInt64, state: "open"}}, labels: []label{{since: math.MinInt64}}}
	}
	b.fates = findFates(ops, &b.found)
	type event struct {
		at    int64
		rank  int // at one timestamp: expiries, then what took effect, then declines
		apply func(*fate)
		*fate
	}
	var events []event
	for _, f := range b.fates {
		if f.key().space == Pay {
			b.accounts[f.Account].paid = append(b.accounts[f.Account].paid, f)
		}
		if f.declined() {
			events = append(events, event{f.Timestamp, 2, b.decline, f})
		} else if events = append(events, event{f.Timestamp, 1, b.commit, f}); f.Verb == Hold {
			events = append(events, event{f.ExpiresAt, 0, b.expire, f})
		}
	}
	for _, op := range ops {
		if op.Write != nil && op.Result == history.Answered && !op.Receipt.remembered() {
			events = append(events, event{op.Receipt.Timestamp, 2, b.decline, &fate{*op.Write, *op.Receipt, op.Call, op.Return}})
		}
	}
	sort.Slice(events, func(i, j int) bool {
		return events[i].at < events[j].at || events[i].at == events[j].at && events[i].rank < events[j].rank
	})
	for _, e := range events {
		e.apply(e.fate)
	}
	return b
}

// holdAt gives a hold's status at a timestamp and since when it had that, or "" if there was none.
func (b *books) holdAt(account uint64, id string, t int64) (hold *fate, status string, since int64) {
	k := key{Pay, account, id}
	hold, end := b.fates[k], b.endings[k]
	switch {
	case hold == nil || hold.Verb != Hold || hold.Timestamp > t:
		return nil, "", 0
	case end != nil && end.Timestamp <= t:
		return hold, end.Status, end.Timestamp
	case !hold.declined() && hold.ExpiresAt <= t:
		return hold, "expired", hold.ExpiresAt
	}
	return hold, hold.Status, hold.Timestamp
}

// An obstacle is a reason for declining, with the account that it is true of.
type obstacle struct {
	reason  string
	account uint64
}

// obstacles gives every reason for which a write could be declined at its timestamp.
func (b *books) obstacles(f *fate) map[obstacle]bool {
	reasons, own := map[obstacle]bool{}, b.accounts[f.Account].at(f.Timestamp)
	for _, leg := range f.Legs {
		a := b.accounts[leg.Account]
		s := a.at(f.Timestamp)
		if s.state != "open" {
			reasons[obstacle{"account_" + s.state, a.ID}] = true
		}
		if f.Verb != Capture && leg.Amount < 0 && !a.AllowNegative && s.balance-s.held+leg.Amount < -s.limit {
			reasons[obstacle{"insufficient_funds", a.ID}] = true
		}
	}
	switch f.Verb {
	case Capture, Void:
		if hold, status, _ := b.holdAt(f.Account, f.ID, f.Timestamp); status == "" || status == "declined" {
			reasons[obstacle{"unknown_hold", f.Account}] = true
		} else if status != "held" {
			reasons[obstacle{"hold_" + status, f.Account}] = true
			for _, leg := range hold.Legs { // It is as true of any account of the hold.
				reasons[obstacle{"hold_" + status, leg.Account}] = true
			}
		}
	case Close:
		if own.state == "frozen" {
			reasons[obstacle{"account_frozen", f.Account}] = true
		}
		if own.balance != 0 || own.held != 0 {
			reasons[obstacle{"account_not_empty", f.Account}] = true
		}
	case Freeze, Unfreeze, Limit, Label:
		if own.state == "closed" {
			reasons[obstacle{"account_closed", f.Account}] = true
		}
	}
	return reasons
}

func (b *books) blame(f *fate, format string, args ...any) {
	standings := map[uint64]standing{f.Account: b.accounts[f.Account].at(f.Timestamp)}
	for _, leg := range f.Legs {
		standings[leg.Account] = b.accounts[leg.Account].at(f.Timestamp)
	}
	promise := map[Verb]check.Promise{Pay: check.Decisions, Capture: check.Holds, Void: check.Holds, Label: check.Accounts}[f.key().space]
	b.found.Add(promise, "%v %s; the accounts stood at %+v", f, fmt.Sprintf(format, args...), standings)
}

func (b *books) decline(f *fate) {
	if reasons := b.obstacles(f); !reasons[obstacle{f.Reason, f.Blamed}] {
		b.blame(f, "is not true, where %v would be", reasons)
	}
}

func (b *books) commit(f *fate) {
	if reasons := b.obstacles(f); len(reasons) > 0 {
		b.blame(f, "took effect despite %v", reasons)
	}
	want := map[Verb]string{Hold: "held", Capture: "captured", Void: "voided"}[f.Verb]
	if want == "" && !f.Committed() || want != "" && f.Status != want {
		b.found.Add(check.Interface, "%v has the wrong status", f)
	}
	switch a := b.accounts[f.Account]; f.Verb {
	case Pay:
		b.post(f)
	case Hold:
		if b.reserve(f, f.Timestamp, 1); f.ExpiresAt != f.Timestamp+f.Value*1e6 {
			b.found.Add(check.Holds, "%v has the wrong expiry", f)
		}
	case Capture, Void:
		if hold, status, _ := b.holdAt(f.Account, f.ID, f.Timestamp); status == "held" {
			b.endings[hold.key()] = f
			b.reserve(hold, f.Timestamp, -1)
		}
		b.post(f)
	case Limit:
		a.alter(f.Timestamp, func(s *standing) { s.limit = f.Value })
	case Label:
		a.labels = append(a.labels, label{f.Timestamp, f.Value})
	default:
		a.alter(f.Timestamp, func(s *standing) {
			s.state = map[Verb]string{Freeze: "frozen", Unfreeze: "open", Close: "closed"}[f.Verb]
		})
	}
}

func (b *books) expire(hold *fate) {
	if b.endings[hold.key()] == nil && hold.ExpiresAt > hold.Timestamp {
		b.reserve(hold, hold.ExpiresAt, -1)
	}
}

func (b *books) reserve(hold *fate, t, sign int64) {
	for _, leg := range hold.Legs {
		if leg.Amount < 0 {
			b.accounts[leg.Account].alter(t, func(s *standing) { s.held -= sign * leg.Amount })
		}
	}
}

func (b *books) post(f *fate) {
	for _, leg := range f.Legs {
		a := b.accounts[leg.Account]
		a.alter(f.Timestamp, func(s *standing) { s.balance += leg.Amount })
		a.entries = append(a.entries, api.Entry{
			Identity: api.Identity{Payer: f.Account, ID: f.ID}, Amount: leg.Amount, Balance: a.at(f.Timestamp).balance, Timestamp: f.Timestamp,
		})
	}
}
