package check

import (
	"math"
	"sort"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

// An account is what the history says about one account. No answer promises the exact moment of
// opening, so that is only known to lie after absent and no later than present.
type account struct {
	api.Account
	absent, present int64
	entries         []api.Entry // oldest first
}

type books struct {
	accounts  map[uint64]*account
	strangers int
	found     *Violations
}

func newBooks(ops []history.Op, fates fates, found *Violations) books {
	b := books{accounts: map[uint64]*account{}, found: found}
	b.open(ops)
	var commits []*fate
	for _, f := range fates.all {
		if f.Committed() {
			commits = append(commits, f)
		}
	}
	sort.Slice(commits, func(i, j int) bool { return commits[i].Timestamp < commits[j].Timestamp })
	for i, f := range commits {
		if i > 0 && commits[i-1].Timestamp == f.Timestamp {
			found.Add(Unique, "%v and %v share a timestamp", commits[i-1], f)
		}
		b.post(f)
	}
	for id, a := range b.accounts {
		if a.absent >= a.present {
			found.Add(Snapshots, "account %d existed at %d, but not at %d", id, a.present, a.absent)
		}
	}
	return b
}

func (b *books) open(ops []history.Op) {
	for _, op := range ops {
		if op.Kind == history.Strangers {
			b.strangers = op.Audit.Accounts
		}
		if op.Kind == history.Open && op.MayHaveActed() {
			b.accounts[op.Account.ID] = &account{Account: *op.Account, present: math.MaxInt64}
		}
	}
	for _, op := range ops {
		switch {
		case op.Result != history.Answered:
		case op.Kind == history.Open:
			b.witness(op.Account.ID, op.Receipt.Timestamp, true)
		case op.Kind == history.Balances:
			for _, balance := range op.Snapshot.Balances {
				b.witness(balance.Account, op.Snapshot.Timestamp, balance.Balance != nil)
			}
		}
	}
}

// witness notes that an account was, or was not, there at a timestamp.
func (b books) witness(id uint64, at int64, exists bool) {
	switch a := b.accounts[id]; {
	case a == nil && exists:
		b.found.Add(NoEffect, "account %d exists at %d, though it was never opened", id, at)
	case a == nil:
	case exists && at < a.present:
		a.present = at
	case !exists && at > a.absent:
		a.absent = at
	}
}

func (b books) post(f *fate) {
	for _, leg := range f.legs {
		b.witness(leg.Account, f.Timestamp, true)
		a := b.accounts[leg.Account]
		if a == nil {
			continue
		}
		last := a.at(f.Timestamp)
		if last.Timestamp == f.Timestamp {
			b.found.Add(Statements, "%v and %v share a timestamp, so have no order in account %d", f, last, a.ID)
		}
		entry := api.Entry{Identity: f.Identity, Amount: leg.Amount, Balance: last.Balance + leg.Amount, Timestamp: f.Timestamp}
		if a.foreign() || entry.Balance < 0 && !a.AllowNegative {
			b.found.Add(Decisions, "%v left %+v at %d", f, a.Account, entry.Balance)
		}
		a.entries = append(a.entries, entry)
	}
}

// count is the number of entries at or before a timestamp.
func (a *account) count(at int64) int {
	return sort.Search(len(a.entries), func(i int) bool { return a.entries[i].Timestamp > at })
}

// at is the latest entry at or before a timestamp, or a zero one.
func (a *account) at(timestamp int64) api.Entry {
	if n := a.count(timestamp); n > 0 {
		return a.entries[n-1]
	}
	return api.Entry{}
}

// foreign says whether the account refuses the workload's legs, which are all in dollars.
func (a *account) foreign() bool { return a.Currency != "" && a.Currency != "USD" }

func (b books) checkDecisions(fates fates) {
	for _, f := range fates.all {
		if !f.Committed() && !b.justifies(f) {
			b.found.Add(Decisions, "%v: the reason is not true at that timestamp", f)
		}
	}
}

func (b books) justifies(f *fate) bool {
	for _, leg := range f.legs {
		a, holds := b.accounts[leg.Account], false
		switch f.Reason {
		case "unknown_account":
			holds = a == nil || f.Timestamp < a.present
		case "currency_mismatch":
			holds = a != nil && a.foreign()
		case "insufficient_funds":
			holds = a != nil && !a.AllowNegative && a.at(f.Timestamp).Balance+leg.Amount < 0
		}
		if holds && leg.Account == f.Blamed {
			return true
		}
	}
	return false
}
