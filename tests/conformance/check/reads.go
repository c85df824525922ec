package check

import (
	"math"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

func (b books) checkRead(op history.Op) {
	switch op.Kind {
	case history.Balances:
		b.checkSnapshot(op)
	case history.Statement:
		b.checkPage(op)
	case history.Audit:
		b.checkAudit(op)
	}
}

func (b books) checkSnapshot(op history.Op) {
	snapshot := op.Snapshot
	if len(snapshot.Balances) != len(op.Accounts) || op.At != 0 && snapshot.Timestamp != op.At {
		b.found.Add(Snapshots, "not what was asked for: %v", op)
		return
	}
	for i, got := range snapshot.Balances {
		if got.Account != op.Accounts[i] {
			b.found.Add(Snapshots, "not the accounts asked for: %v", op)
		} else if a := b.accounts[got.Account]; a != nil && got.Balance != nil {
			if want := a.at(snapshot.Timestamp); *got.Balance != want.Balance {
				b.found.Add(Snapshots, "account %d should be as %+v left it: %v", a.ID, want, op)
			}
		}
	}
}

// checkPage wants an unbroken run of the account's entries, which starts where the last page
// ended. Whether a first page starts late enough is a matter of real time.
func (b books) checkPage(op history.Op) {
	a, entries := b.accounts[op.Account.ID], op.Page.Entries
	left := 0
	if op.Before != 0 {
		left = a.count(op.Before - 1)
	} else if len(entries) > 0 {
		left = a.count(entries[0].Timestamp)
	}
	// These statements go back to the account's opening. A later page closes where its first did, which is above it.
	closes := func(entry api.Entry) bool { return entry.Balance == op.Page.Closing }
	isClosed := left == 0 && op.Page.Closing == 0 || left > 0 && closes(a.entries[left-1])
	for i := left; op.Before != 0 && !isClosed && i < len(a.entries); i++ {
		isClosed = closes(a.entries[i])
	}
	if op.Page.Opening != 0 || !isClosed && (len(entries) > 0 || op.Page.Next == "") {
		b.found.Add(Statements, "it opens or closes with another balance: %.600v", op)
	}
	for _, got := range entries {
		if left == 0 || got != a.entries[left-1] {
			b.found.Add(Statements, "%+v is not account %d's entry number %d: %.600v", got, a.ID, left, op)
			return
		}
		left--
	}
	if len(entries) > op.Limit {
		b.found.Add(Statements, "more entries than the limit: %.600v", op)
	}
	if op.Page.Next == "" && left > 0 {
		b.found.Add(Statements, "it ends %d entries early: %.600v", left, op)
	}
}

func (b books) checkAudit(op history.Op) {
	audit := op.Audit
	least, most := b.strangers, b.strangers
	for _, a := range b.accounts {
		if a.present <= audit.Timestamp {
			least++
		}
		if a.absent < audit.Timestamp {
			most++
		}
	}
	if audit.Accounts < least || audit.Accounts > most {
		b.found.Add(Audits, "there were %d to %d accounts: %v", least, most, op)
	}
	balanced := audit.Balanced && (audit.Accounts == 0 || len(audit.Totals) > 0)
	for _, total := range audit.Totals {
		balanced = balanced && total == "0"
	}
	if !balanced || op.At != 0 && audit.Timestamp != op.At {
		b.found.Add(Audits, "unbalanced, or of another moment: %v", op)
	}
}

// trueUntil is the last timestamp at which a first page was the head of the statement.
func (b books) trueUntil(op history.Op) int64 {
	a, seen := b.accounts[op.Account.ID], 0
	if len(op.Page.Entries) > 0 {
		seen = a.count(op.Page.Entries[0].Timestamp)
	}
	if seen == len(a.entries) {
		return math.MaxInt64
	}
	return a.entries[seen].Timestamp - 1
}
