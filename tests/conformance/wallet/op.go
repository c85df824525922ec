// Package wallet checks holds, the life of accounts, statements between timestamps, and SQL.
//
// Circles of a few poor accounts pay, hold, capture and void among themselves, while they are
// frozen, closed and given limits. Holds are short, and are often ended just as they expire. Check
// then rebuilds the books from the timestamps, by the rules in docs/developers/accounts.md.
package wallet

import (
	"fmt"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

// A Verb is a kind of write. For an ending or a change, it is the last word of the path.
type Verb string

const (
	Pay      Verb = "pay"
	Hold     Verb = "hold"
	Capture  Verb = "capture"
	Void     Verb = "void"
	Freeze   Verb = "freeze"
	Unfreeze Verb = "unfreeze"
	Close    Verb = "close"
	Limit    Verb = "credit_limit"
	Label    Verb = "metadata"
)

type Write struct {
	Verb    Verb
	Account uint64 // the payer, or the one to change
	ID      string
	Legs    []api.Leg `json:",omitempty"` // for a capture, what it moves
	Whole   bool      `json:",omitempty"` // whether that is all of the hold
	Value   int64     `json:",omitempty"` // a hold's milliseconds, a limit, or metadata
	Under   uint64    `json:",omitempty"` // another debited account, by which an ending names its hold
}

// A key is what makes two writes the same one.
type key struct {
	space   Verb
	account uint64
	id      string
}

func (w Write) key() key {
	switch w.Verb {
	case Pay, Hold:
		return key{Pay, w.Account, w.ID}
	case Capture, Void:
		return key{w.Verb, w.Account, w.ID}
	}
	return key{Label, w.Account, w.ID}
}

func (w Write) same(other Write) bool {
	w.Under = other.Under
	return fmt.Sprint(w) == fmt.Sprint(other)
}

// either is the account that a request names: the other one, if it has one.
func either(account, other uint64) uint64 {
	if other != 0 {
		return other
	}
	return account
}

type Receipt struct {
	api.Receipt
	ExpiresAt int64 `json:"expires_at,string,omitempty"`
}

func (r Receipt) declined() bool { return r.Status == "declined" }

// remembered is false for the one answer that need not be repeated.
func (r Receipt) remembered() bool { return r.Reason != "unknown_hold" }

// A Subject is a kind of read.
type Subject string

const (
	OfAccount  Subject = "account"
	OfMetadata Subject = "metadata"
	OfHold     Subject = "hold"
	OfTransfer Subject = "transfer"
	OfPeriod   Subject = "period" // every page of a statement between two timestamps
	OfBlock    Subject = "block"  // several SQL queries, from BEGIN to COMMIT
	OfQuery    Subject = "query"  // one SQL query, whose timestamp is not told
)

type Read struct {
	Subject  Subject
	Account  uint64
	Under    uint64   `json:",omitempty"` // another debited account, under which to look for the payer's transfer or hold
	ID       string   `json:",omitempty"`
	At       int64    `json:",omitempty"` // or a period's end
	After    int64    `json:",omitempty"`
	Accounts []uint64 `json:",omitempty"` // for SQL
}

// A View is the answer to any read.
type View struct {
	Receipt
	Balance     int64       `json:"balance,string,omitempty"`
	Available   int64       `json:"available,string,omitempty"`
	CreditLimit int64       `json:"credit_limit,string,omitempty"`
	State       string      `json:"state,omitempty"`
	Metadata    int64       `json:"metadata,omitempty"`
	AsOf        int64       `json:"as_of,string,omitempty"`
	EndedAt     int64       `json:"ended_at,string,omitempty"`
	Legs        []api.Leg   `json:"legs,omitempty"`
	Captured    []api.Leg   `json:"captured,omitempty"`
	Entries     []api.Entry `json:"entries,omitempty"`
	Next        string      `json:"next,omitempty"`
	// Tables has the rows that SQL gave, each as one line.
	Tables map[string][]string `json:",omitempty"`
}

// An Op is one attempt at a write or a read.
type Op struct {
	history.Attempt
	Write   *Write   `json:",omitempty"`
	Receipt *Receipt `json:",omitempty"`
	Read    *Read    `json:",omitempty"`
	View    *View    `json:",omitempty"`
}

func (op Op) String() string { return history.JSON(op) }

// Kind is what the operation is counted under.
func (op Op) Kind() (kind, outcome string) {
	switch {
	case op.Read != nil:
		return "read " + string(op.Read.Subject), string(op.Result)
	case op.Result != history.Answered:
		return string(op.Write.Verb), string(op.Result)
	case op.Receipt.declined():
		return string(op.Write.Verb), op.Receipt.Reason
	}
	return string(op.Write.Verb), op.Receipt.Status
}
