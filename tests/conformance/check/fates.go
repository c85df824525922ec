package check

import (
	"fmt"
	"reflect"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

const never = time.Duration(1<<63 - 1)

// A fate is the one outcome of a transfer.
type fate struct {
	api.Identity
	api.Receipt
	legs  []api.Leg
	began time.Duration // when the first attempt that could have caused it was sent
	shown time.Duration // when a client first heard of it
}

type fates struct {
	all   []*fate
	named map[api.Identity]*fate // under every debited account
}

func (f *fate) String() string {
	return fmt.Sprintf("transfer %v %v (%v, sent at %v, shown at %v)", f.Identity, f.legs, f.Receipt, f.began, f.shown)
}

// names are those under which an attempt or a look-up shows a transfer.
func names(op history.Op) []api.Identity {
	return api.Transfer{ID: op.Identity.ID, Legs: op.Legs}.Names()
}

// findFates boils each transfer's attempts and look-ups down to its outcome, if it had one, and
// reports those that disagree.
func findFates(ops []history.Op, found *Violations) fates {
	known := fates{named: map[api.Identity]*fate{}}
	for _, op := range ops {
		if op.Identity != nil && op.Result == history.Answered {
			known.learn(op, found)
		}
	}
	for _, op := range ops {
		if op.Identity != nil {
			known.weigh(op, found)
		}
	}
	for _, f := range known.all {
		if f.began > f.shown {
			found.Add(NoEffect, "%v took effect, though every attempt until then was refused", f)
			f.began = 0
		}
	}
	return known
}

func (known *fates) learn(op history.Op, found *Violations) {
	taken, isDebited := names(op), false
	for _, name := range taken {
		isDebited = isDebited || name == *op.Identity
	}
	if !isDebited {
		found.Add(Once, "a transfer was found under an account that it does not debit: %v", op)
		return
	}
	switch f := known.named[taken[0]]; {
	case f != nil && f.Identity == taken[0] && (f.Receipt != *op.Receipt || !reflect.DeepEqual(f.legs, op.Legs)):
		found.Add(Once, "%v had a second outcome: %v", f, op)
	case f == nil || f.Identity != taken[0]:
		known.add(&fate{taken[0], *op.Receipt, op.Legs, never, op.Return}, taken, found)
	case op.Return < f.shown:
		f.shown = op.Return
	}
}

// add keeps a transfer even if its id was taken, so that one broken promise does not spoil the books for the other checks.
func (known *fates) add(f *fate, taken []api.Identity, found *Violations) {
	known.all = append(known.all, f)
	for _, name := range taken {
		rival := known.named[name]
		if rival != nil {
			found.Add(Once, "%v and %v both took the id under account %d", rival, f, name.Payer)
		}
		if rival == nil || name == f.Identity {
			known.named[name] = f
		}
	}
}

func (known fates) weigh(op history.Op, found *Violations) {
	f := known.named[*op.Identity]
	same := f != nil && reflect.DeepEqual(f.legs, op.Legs)
	switch {
	case op.Result == history.Conflict && !known.hasRival(op):
		found.Add(Once, "a conflict with no other transfer: %v", op)
	case op.Result == history.Missing && f != nil && f.shown < op.Call:
		found.Add(Durable, "%v is gone: %v", f, op)
	case op.Kind == history.Transfer && same && op.MayHaveActed() && op.Call < f.began:
		f.began = op.Call
	}
}

// hasRival says whether a transfer with other legs has an attempt's id, under any account that the attempt debits.
func (known fates) hasRival(op history.Op) bool {
	for _, name := range names(op) {
		if f := known.named[name]; f != nil && !reflect.DeepEqual(f.legs, op.Legs) {
			return true
		}
	}
	return false
}
