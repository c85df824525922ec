// Package payments checks composed payments: references, reversals, several captures of one hold,
// ordered and atomic batches, and statements with details.
//
// Clients on different nodes race for one reference, for what is left of one transfer, and for what is
// left of one hold. Each attempt goes by HTTP, by a gRPC call or on a stream, at random. Check then
// rebuilds the books from the timestamps, by the rules in docs/developers/payments.md.
package payments

import (
	"encoding/json"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

type Verb string

const (
	Pay     Verb = "pay"
	Hold    Verb = "hold"
	Capture Verb = "capture"
	Void    Verb = "void"
)

const (
	Independent = "independent"
	Ordered     = "ordered"
	Atomic      = "atomic"
)

// Details are what a statement shows of a transfer, if it is asked to.
type Details struct {
	Metadata    json.Number `json:"metadata,omitempty"`
	Reference   string      `json:"reference,omitempty"`
	EffectiveAt int64       `json:"effective_at,string,omitempty"`
}

type Write struct {
	Verb         Verb
	api.Identity           // a void, and a capture with no id of its own, has its hold's
	Legs         []api.Leg `json:",omitempty"` // in the order of answers; none for a capture of all that is left
	Details
	Reverses *api.Identity `json:",omitempty"`
	Hold     string        `json:",omitempty"` // that it captures or voids
	Partial  bool          `json:",omitempty"` // whether the rest stays held
	LifeMs   int64         `json:",omitempty"`
}

// A key is what makes two writes the same one.
type key struct {
	api.Identity
	ending Verb // for a write that has its hold's id
}

func (w Write) key() key {
	if w.ID == w.Hold {
		return key{w.Identity, w.Verb}
	}
	return key{Identity: w.Identity}
}

func (w Write) hold() api.Identity { return api.Identity{Payer: w.Payer, ID: w.Hold} }

// A Request is one write, or with a mode, a batch. It is only ever sent whole and unchanged.
type Request struct {
	Mode   string `json:",omitempty"`
	Writes []Write
	// Doom is the one outcome that a probe may have: "conflict", or a reason for declining. A probe is no part of the books.
	Doom string `json:",omitempty"`
}

type Receipt struct {
	api.Receipt
	ExpiresAt int64 `json:"expires_at,string,omitempty"`
}

func (r Receipt) declined() bool { return r.Status == "declined" }

// An Outcome is what one attempt made of one write.
type Outcome struct {
	Result history.Result
	Code   string `json:",omitempty"` // of an item's own problem
	Receipt
}

func (o Outcome) attempt() history.Attempt { return history.Attempt{Result: o.Result} }

type Subject string

const (
	OfAccount   Subject = "account"
	OfTransfer  Subject = "transfer"
	OfHold      Subject = "hold"
	OfReference Subject = "transfer by reference"
	OfHeld      Subject = "hold by reference"
	OfStatement Subject = "statement" // every page
)

type Read struct {
	Subject   Subject
	Account   uint64 `json:",omitempty"`
	ID        string `json:",omitempty"` // or the reference
	At, After int64  `json:",omitempty"`
	Limit     int    `json:",omitempty"`
	Oldest    bool   `json:",omitempty"`
	Details   bool   `json:",omitempty"`
}

type Entry struct {
	api.Entry
	Details
}

type Parcel struct {
	ID        string    `json:"id"`
	Timestamp int64     `json:"timestamp,string"`
	Legs      []api.Leg `json:"legs,omitempty"` // none, if nothing was left
}

// A Record is a transfer or a hold as it is looked up.
type Record struct {
	Receipt
	api.Identity
	Details
	Legs     []api.Leg     `json:"legs,omitempty"`
	Reverses *api.Identity `json:"reverses,omitempty"`
	Hold     string        `json:"hold,omitempty"`
	AsOf     int64         `json:"as_of,string,omitempty"`
	EndedAt  int64         `json:"ended_at,string,omitempty"`
	Captured []api.Leg     `json:"captured,omitempty"`
	Captures []Parcel      `json:"captures,omitempty"`
}

// A View is the answer to any read.
type View struct {
	Record
	Balance   int64   `json:"balance,string,omitempty"`
	Available int64   `json:"available,string,omitempty"`
	Entries   []Entry `json:"entries,omitempty"`
	Next      string  `json:"next,omitempty"`
}

// An Op is one attempt at a request or a read.
type Op struct {
	history.Attempt
	Via      string
	Restored int64     `json:",omitempty"` // the moment that the cluster was restored to, if it is not the first one
	Request  *Request  `json:",omitempty"`
	Outcomes []Outcome `json:",omitempty"` // one for each write
	Read     *Read     `json:",omitempty"`
	View     *View     `json:",omitempty"`
}

func (op Op) String() string { return history.JSON(op) }

// settled is the attempt, but in doubt if any of its writes is still worth sending.
func (op Op) settled() history.Attempt {
	a := op.Attempt
	for _, outcome := range op.Outcomes {
		if !outcome.attempt().Settled() {
			a.Result = outcome.Result
		}
	}
	return a
}

// Kind is what the operation is counted under. A batch counts as its first write that did not commit.
func (op Op) Kind() (kind, outcome string) {
	if op.Read != nil {
		return "get " + string(op.Read.Subject), string(op.Result)
	}
	switch w := op.Request.Writes[0]; {
	case op.Request.Doom != "":
		kind = "probe"
	case op.Request.Mode != "":
		kind = op.Request.Mode + " batch"
	case w.Reverses != nil:
		kind = "reversal"
	case w.Verb == Capture && w.Legs == nil:
		kind = "capture of the rest"
	case w.Partial:
		kind = "partial capture"
	default:
		kind = string(w.Verb) + " by " + op.Via
	}
	for _, o := range op.Outcomes {
		if o.Result != history.Answered {
			return kind, string(o.Result)
		}
		if o.declined() && o.Reason != "batch_declined" {
			return kind, o.Reason
		}
	}
	return kind, op.Outcomes[0].Status
}
