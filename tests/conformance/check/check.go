// Package check judges a history in two ways that share only the list of transfers' fates.
//
// Replay trusts the timestamps: it rebuilds the books from them, compares every answer with the
// books, and checks that they agree with real time. Linearize does not trust them: it wants any
// order that explains the answers, and has Porcupine search for one if theirs does not.
//
// Both need a history that ends with a look-up of every transfer that was ever sent.
package check

import (
	"fmt"
	"time"

	"tallydb/conformance/history"
)

// A Promise names what a violation breaks. README.md spells each one out.
type Promise string

const (
	Durable      Promise = "durable"
	Once         Promise = "exactly-once"
	NoEffect     Promise = "refusal-has-no-effect"
	RealTime     Promise = "real-time-order"
	Unique       Promise = "unique-timestamps"
	Snapshots    Promise = "snapshots"
	Statements   Promise = "statements"
	Audits       Promise = "audits"
	Decisions    Promise = "decisions"
	NoGuessing   Promise = "no-guessing"
	Deadlines    Promise = "deadlines"
	Interface    Promise = "interface"
	Linearizable Promise = "linearizable"
	Recovers     Promise = "recovers"
	Starvation   Promise = "nobody-starves"
	Holds        Promise = "holds"
	Accounts     Promise = "accounts"
	Serializable Promise = "serializable"
	Retention    Promise = "retention"
	Tokens       Promise = "tokens"
	Backups      Promise = "backups"
	Bench        Promise = "bench"
	Routes       Promise = "routes"
	Seamless     Promise = "seamless"
	References   Promise = "references"
	Reversals    Promise = "reversals"
	Batches      Promise = "batches"
	Feed         Promise = "feed"
	ActionLog    Promise = "action-log"
	Roles        Promise = "roles"
	Archive      Promise = "archive"
	Zones        Promise = "zones"
	Bounded      Promise = "bounded"
	Failover     Promise = "failover"
	Throughput   Promise = "throughput"
	Confined     Promise = "confined"
	Formats      Promise = "formats"
	Histories    Promise = "histories"
	Names        Promise = "names"
	Sweeps       Promise = "sweeps"
	Periods      Promise = "periods"
	Tags         Promise = "tags"
	Tenants      Promise = "tenants"
	Digests      Promise = "digests"
	Imports      Promise = "imports"
	Exercised    Promise = "exercised"
)

type Violation struct {
	Promise Promise
	Detail  string
	// OfRealTime marks a case of another promise that holds only as far as timestamps follow real time.
	OfRealTime bool
}

type Violations []Violation

func (v *Violations) Add(promise Promise, format string, args ...any) {
	*v = append(*v, Violation{Promise: promise, Detail: fmt.Sprintf(format, args...)})
}

// AddOfRealTime adds a violation that a lying clock excuses, as it does those of RealTime.
func (v *Violations) AddOfRealTime(promise Promise, format string, args ...any) {
	*v = append(*v, Violation{promise, fmt.Sprintf(format, args...), true})
}

// Replay checks every answer against the books in timestamp order.
func Replay(ops []history.Op) Violations {
	var found Violations
	fates := findFates(ops, &found)
	books := newBooks(ops, fates, &found)
	books.checkDecisions(fates)
	for _, op := range ops {
		switch {
		case op.Result == history.Overdue:
			found.Add(Deadlines, "no answer: %v", op)
		case op.Result == history.Malformed:
			found.Add(Interface, "%v", op)
		case op.Kind == history.Outage:
			checkOutage(op, ops, fates, &found)
		case op.Result == history.Answered:
			books.checkRead(op)
		}
	}
	checkRealTime(ops, fates, books, &found)
	checkRestarts(ops, &found)
	return found
}

// Losses finds outcomes that were shown and later missing. It needs no complete history.
func Losses(ops []history.Op) (losses Violations) {
	var found Violations
	findFates(ops, &found)
	for _, violation := range found {
		if violation.Promise == Durable {
			losses = append(losses, violation)
		}
	}
	return losses
}

// lastLease is how long after an outage begins a lease from before it may still serve reads, with room to spare.
const lastLease = 3 * time.Second

func checkOutage(outage history.Op, ops []history.Op, fates fates, found *Violations) {
	for _, f := range fates.all {
		if f.began > outage.Call && f.shown < outage.Return {
			found.Add(NoGuessing, "%v was decided with %s", f, outage.Detail)
		}
	}
	for _, op := range ops {
		if op.Call > outage.Call+lastLease && op.Return < outage.Return && len(strongView(op)) > 0 {
			found.Add(NoGuessing, "%v was called current with %s", op, outage.Detail)
		}
	}
}

// checkRestarts wants a history of orderly restarts to have no failure, but at a node that was restarting.
func checkRestarts(ops []history.Op, found *Violations) {
	var restarts []history.Op
	for _, op := range ops {
		if op.Kind == history.Restart {
			restarts = append(restarts, op)
		}
	}
	for _, op := range ops {
		excused := restarts == nil || op.Settled() || op.Kind != history.Transfer && op.Kind != history.Balances
		for _, restart := range restarts {
			excused = excused || op.Node == restart.Node && op.Return > restart.Call && op.Call < restart.Return
		}
		if !excused {
			found.Add(Seamless, "it failed, though its node was up: %v", op)
		}
	}
}

// Unexercised names each kind of answer that a history lacks, since refusing all of a kind breaks no other check.
func Unexercised(ops []history.Op, swamped bool) (found Violations) {
	for kind, matches := range map[string]func(history.Op) bool{
		"commit": func(op history.Op) bool { return op.Kind == history.Transfer && op.Receipt.Committed() },
		"lack of funds": func(op history.Op) bool {
			return op.Kind == history.Transfer && op.Receipt.Reason == "insufficient_funds"
		},
		"conflict of ids": func(op history.Op) bool { return op.Result == history.Conflict },
		"look-up under a second debited account": func(op history.Op) bool {
			return op.Kind == history.Lookup && op.Result == history.Answered && len(op.Legs) > 0 && op.Legs[0].Account != op.Identity.Payer
		},
		"read of the past":   func(op history.Op) bool { return op.Kind == history.Balances && op.At != 0 },
		"audit of the past":  func(op history.Op) bool { return op.Kind == history.Audit && op.At != 0 },
		"stale read":         func(op history.Op) bool { return op.Staleness != 0 },
		"statement's sequel": func(op history.Op) bool { return op.Before != 0 },
	} {
		if !has(ops, func(op history.Op) bool { return op.Settled() && matches(op) }) {
			found.Add(Exercised, "no answer was a %s", kind)
		}
	}
	if swamped && !has(ops, func(op history.Op) bool { return op.Kind == history.Transfer && op.Detail == "overloaded" }) {
		found.Add(Exercised, "no transfer was refused as overloaded")
	}
	return found
}

func has(ops []history.Op, matches func(history.Op) bool) bool {
	for _, op := range ops {
		if matches(op) {
			return true
		}
	}
	return false
}
