package check

import (
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

// A Group is a few accounts that deal only with each other. Only the first may go below zero.
type Group [4]uint64

type ledger [len(Group{})]int64

// A step is an operation with its answer: it says whether that is possible, and what follows.
type step func(ledger) (bool, ledger)

var model = porcupine.Model{
	Init: func() any { return ledger{} },
	Step: func(state, input, _ any) (bool, any) { return input.(step)(state.(ledger)) },
}

// Linearize looks for an order of each group's transfers and strong reads that respects real time
// and explains every answer. It verifies the order of the timestamps first, and has Porcupine search only if
// that fails. A search that runs out of time counts as a violation. It also returns the number of operations.
func Linearize(ops []history.Op, groups []Group, timeout time.Duration) (found Violations, count int) {
	fates := findFates(ops, new(Violations))
	for _, group := range groups {
		transfers, reads := group.operations(ops, fates)
		operations := append(append([]porcupine.Operation(nil), transfers...), reads...)
		count += len(operations)
		if order := witness(transfers, reads); len(order) == len(operations) && isLinear(order) {
			continue
		}
		if verdict := porcupine.CheckOperationsTimeout(model, operations, timeout); verdict != porcupine.Ok {
			found.Add(Linearizable, "accounts %v, %d operations: %v", group, len(operations), verdict)
		}
	}
	return found, count
}

// All of a transfer's attempts are one operation, so a second effect fits no order. One that never
// had an outcome is left out, so any effect of it fits none either. The transfers are in order of timestamp.
func (g Group) operations(ops []history.Op, fates fates) (transfers, reads []porcupine.Operation) {
	operation := func(call, done time.Duration, s step) porcupine.Operation {
		return porcupine.Operation{Input: s, Call: int64(call), Return: int64(done)}
	}
	var own []*fate
	for _, f := range fates.all {
		if g.index(f.Payer) >= 0 {
			own = append(own, f)
		}
	}
	sort.Slice(own, func(i, j int) bool {
		if own[i].Timestamp != own[j].Timestamp {
			return own[i].Timestamp < own[j].Timestamp
		}
		return own[i].Committed() && !own[j].Committed()
	})
	for _, f := range own {
		transfers = append(transfers, operation(f.began, f.shown, g.transfer(f)))
	}
	for _, op := range ops {
		if seen := strongView(op); len(seen) > 0 && g.index(seen[0].Account) >= 0 {
			reads = append(reads, operation(op.Call, op.Return, g.read(seen)))
		}
	}
	return transfers, reads
}

// strongView is the balances that an answer claims to be current.
func strongView(op history.Op) []api.Balance {
	switch {
	case op.Result != history.Answered || op.At != 0 || op.Staleness != 0 || op.Before != 0:
	case op.Kind == history.Balances:
		return op.Snapshot.Balances
	case op.Kind == history.Statement && len(op.Page.Entries) == 0:
		return []api.Balance{{Account: op.Account.ID, Balance: new(int64)}}
	case op.Kind == history.Statement:
		return []api.Balance{{Account: op.Account.ID, Balance: &op.Page.Entries[0].Balance}}
	}
	return nil
}

func (g Group) index(account uint64) int {
	for i, member := range g {
		if member == account {
			return i
		}
	}
	return -1
}

func (g Group) transfer(f *fate) step {
	return func(before ledger) (bool, ledger) {
		after, overdraws, blamesRightly := before, false, false
		for _, leg := range f.legs {
			i := g.index(leg.Account)
			after[i] += leg.Amount
			if i > 0 && after[i] < 0 {
				overdraws = true
				blamesRightly = blamesRightly || leg.Account == f.Blamed
			}
		}
		if overdraws {
			return f.Reason == "insufficient_funds" && blamesRightly, before
		}
		return f.Committed(), after
	}
}

func (g Group) read(seen []api.Balance) step {
	return func(state ledger) (bool, ledger) {
		for _, got := range seen {
			if i := g.index(got.Account); i >= 0 && (got.Balance == nil || *got.Balance != state[i]) {
				return false, state
			}
		}
		return true, state
	}
}
