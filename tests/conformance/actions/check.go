package actions

import (
	"fmt"
	"math"
	"strings"

	"tallydb/conformance/check"
	"tallydb/conformance/history"
)

// Deeds are what the rest of the run is known to have done.
type Deeds struct {
	Commits  []history.Commit
	Openings map[uint64]check.Opening
	Splits   []uint64
	Secure   bool
}

var actionOf = map[string]string{
	"account_frozen": "freeze", "account_unfrozen": "unfreeze", "account_closed": "close",
	"credit_limit_set": "set_credit_limit", "metadata_set": "set_metadata", "limits_set": "set_limits",
}

// Check wants the last reading to tell of the deeds, every other page to be exactly its part of that
// reading, and each role to be allowed what it should be.
func Check(ops []Op, deeds Deeds) (found check.Violations) {
	var all []Action
	for _, op := range ops {
		if op.Final && op.Result == history.Answered {
			all = append(all, op.Page.Actions...)
		}
	}
	compareChanges(all, deeds, &found)
	compareRequests(all, deeds, &found)
	for _, op := range ops {
		found.Weigh(op.Attempt, op)
		switch {
		case !op.Settled():
		case op.Deed != "":
			if op.Allowed && op.Result != history.Answered || !op.Allowed && op.Result != history.Denied {
				found.Add(check.Roles, "%v", op)
			}
		case op.Result != history.Answered:
			found.Add(check.Interface, "%v", op)
		default:
			judgePage(op, all, &found)
		}
	}
	return found
}

// compareChanges wants an entry that is `done` for each change to an account, and for nothing else.
func compareChanges(all []Action, deeds Deeds, found *check.Violations) {
	changes := map[int64]history.Change{}
	for _, c := range deeds.Commits {
		if actionOf[c.Kind] != "" {
			changes[c.Timestamp] = c.Change
		}
	}
	for i, got := range all {
		if i > 0 && got.Timestamp < all[i-1].Timestamp {
			found.Add(check.ActionLog, "%+v comes after %+v", got, all[i-1])
		}
		if got.Status != "done" {
			continue
		}
		c, caller := changes[got.Timestamp], ""
		if deeds.Secure && c.Kind == "credit_limit_set" { // The wallets choose their tokens so.
			caller = "treasurer"
		} else if deeds.Secure {
			caller = "app"
		}
		if got.Action != actionOf[c.Kind] || got.Account != c.Account || got.Caller != caller || got.Address == "" || !strings.HasSuffix(got.Details, "id "+c.ID) {
			found.Add(check.ActionLog, "it has %+v, where the change was %v", got, c)
		}
		delete(changes, got.Timestamp)
	}
	for _, c := range changes {
		found.Add(check.ActionLog, "it lacks %v", c)
	}
}

// compareRequests wants the entries that have to be there before their actions begin.
func compareRequests(all []Action, deeds Deeds, found *check.Violations) {
	splits, opened, asked := map[string]bool{}, map[uint64]int64{}, map[string]bool{}
	for _, got := range all {
		switch who := fmt.Sprint(got.Caller, " ", got.Account); {
		case got.Action == "split":
			splits[got.Details] = true
		case got.Action != "open_account":
		case !deeds.Openings[got.Account].AllowNegative || deeds.Secure && asked[who]:
			found.Add(check.ActionLog, "it has %+v twice, or that was refused", got)
		default:
			if asked[who] = true; opened[got.Account] == 0 {
				opened[got.Account] = got.Timestamp
			}
		}
	}
	for _, account := range deeds.Splits {
		if !splits[fmt.Sprint("at account ", account)] {
			found.Add(check.ActionLog, "it lacks the split at %d", account)
		}
	}
	for id, opening := range deeds.Openings {
		if opening.AllowNegative && opening.Present != math.MaxInt64 && (opened[id] == 0 || opened[id] > opening.Present) {
			found.Add(check.ActionLog, "it has nothing from before the opening of %+v", opening)
		}
	}
}

// judgePage leaves out what a restored cluster has of its own, which is on no account.
func judgePage(op Op, all []Action, found *check.Violations) {
	part := func(actions []Action, after, through int64) (some []Action) {
		for _, a := range actions {
			if a.Timestamp > after && a.Timestamp <= through && (op.Account == 0 || a.Account == op.Account) && (op.Restored == 0 || a.Account != 0) {
				some = append(some, a)
			}
		}
		return some
	}
	got, through := op.Page.Actions, op.Page.Through
	if op.Restored != 0 {
		if got = part(got, 0, math.MaxInt64); through > op.Restored || !op.Page.HasMore {
			through = op.Restored
		}
	}
	if want := part(all, op.After, through); fmt.Sprint(got) != fmt.Sprint(want) || op.Page.Through < op.After {
		found.Add(check.ActionLog, "%.700v should have %.700s", op, history.JSON(want))
	}
}
