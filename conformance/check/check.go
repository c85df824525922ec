// Package check judges a history in two ways that share only the list of transfers' fates.
//
// Replay trusts the timestamps: it rebuilds the books from them, compares every answer with the
// books, and checks that they agree with real time. Linearize ignores the timestamps, and has
// Porcupine search for any order that explains the answers.
//
// Both need a history that ends with a look-up of every transfer that was ever sent.
package check

import (
	"fmt"

	"tallydb/conformance/history"
)

// A Promise names what a violation breaks. README.md spells each one out.
type Promise string

const (
	Durable      Promise = "durable"
	Once         Promise = "exactly-once"
	NoEffect     Promise = "refusal-has-no-effect"
	RealTime     Promise = "real-time-order"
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
	Exercised    Promise = "exercised"
)

type Violation struct {
	Promise Promise
	Detail  string
}

type Violations []Violation

func (v *Violations) Add(promise Promise, format string, args ...any) {
	*v = append(*v, Violation{promise, fmt.Sprintf(format, args...)})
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
			checkOutage(op, fates, &found)
		case op.Result == history.Answered:
			books.checkRead(op)
		}
	}
	checkRealTime(ops, fates, books, &found)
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

func checkOutage(outage history.Op, fates fates, found *Violations) {
	for _, f := range fates {
		if f.began > outage.Call && f.shown < outage.Return {
			found.Add(NoGuessing, "%v was decided with %s", f, outage.Detail)
		}
	}
}
