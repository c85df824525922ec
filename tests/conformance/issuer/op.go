// Package issuer checks what a card issuer does: adjusted and over-captured holds, disputes, forced postings, sweeps,
// limits, business dates and closed periods, tags, legs by name, and long ordered batches.
//
// Circles of poor accounts do all of that at once. Check then replays the outcomes in the order of their
// timestamps, and judges each outcome and each read by the books as they then stood.
package issuer

import (
	"encoding/json"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

// A Verb is a kind of write. For a step of a hold or a change to an account, it is the last word of the path.
type Verb string

const (
	Pay         Verb = "pay"
	Hold        Verb = "hold"
	Adjust      Verb = "adjust"
	Capture     Verb = "capture"
	Void        Verb = "void"
	Freeze      Verb = "freeze"
	Unfreeze    Verb = "unfreeze"
	Limit       Verb = "credit_limit"
	Restrict    Verb = "limits"
	Close       Verb = "close"
	ClosePeriod Verb = "close period"
)

// A Day is a business date, such as 2026-12-31. Days sort as text does.
type Day string

const dayLayout = "2006-01-02"

func dayOf(timestamp int64, zone *time.Location) Day {
	return Day(time.Unix(0, timestamp).In(zone).Format(dayLayout))
}

// start is the day's first nanosecond, or zero for no day.
func (d Day) start(zone *time.Location) int64 {
	if parsed, err := time.ParseInLocation(dayLayout, string(d), zone); err == nil {
		return parsed.UnixNano()
	}
	return 0
}

// A Write has an ID that no other has.
type Write struct {
	Verb     Verb
	ID       string
	Account  uint64        `json:",omitempty"` // the hold's payer, or the one to change
	Hold     string        `json:",omitempty"`
	Legs     []api.Leg     `json:",omitempty"` // a capture with none takes the rest, and is sent with no id
	Value    int64         `json:",omitempty"` // a hold's milliseconds, or a limit
	Reverses *api.Identity `json:",omitempty"` // a transfer of two legs
	Limits   *Limits       `json:",omitempty"`
	SweepTo  uint64        `json:",omitempty"`
	Day      Day           `json:",omitempty"`
	DatedAt  int64         `json:",omitempty"` // the start of its day, if that is sent in the day's place
	Tags     []string      `json:",omitempty"`
	Follows  string        `json:",omitempty"` // the one before it in an ordered batch
	Force    bool          `json:",omitempty"`
	UpTo     bool          `json:",omitempty"`
	Over     bool          `json:",omitempty"`
	Partial  bool          `json:",omitempty"`
}

// passesThrough says whether a transfer debits an account that it may credit too.
func (w Write) passesThrough(account uint64) bool {
	for _, leg := range w.Legs {
		if leg.Account == account && leg.Amount < 0 {
			return w.Verb == Pay && len(w.Legs) > 2
		}
	}
	return false
}

// kind is what the write is counted under.
func (w Write) kind() string {
	switch {
	case w.Reverses != nil:
		return "reversing " + string(w.Verb)
	case w.Force:
		return "forced " + string(w.Verb)
	case w.UpTo:
		return "sweep"
	case w.Over:
		return "over-capture"
	case w.Follows != "":
		return "ordered " + string(w.Verb)
	}
	return string(w.Verb)
}

type Receipt struct {
	api.Receipt
	ExpiresAt int64 `json:"expires_at,string,omitempty"`
	Amount    int64 `json:"amount,string,omitempty"`
}

func (r Receipt) declined() bool { return r.Status == "declined" }

// A Subject is a kind of read.
type Subject string

const (
	OfAccount   Subject = "account"
	OfHold      Subject = "hold"
	OfPeriods   Subject = "periods"
	OfPrefix    Subject = "audit by prefix"
	OfClasses   Subject = "trial balance"
	OfTag       Subject = "tag"       // the first few pages
	OfStatement Subject = "statement" // this and the rest are read whole, once nothing changes
	OfFeed      Subject = "feed"
	OfActions   Subject = "actions"
)

type Read struct {
	Subject Subject
	Account uint64 `json:",omitempty"`
	Text    string `json:",omitempty"` // a hold's id, a prefix or a tag
	At      int64  `json:",omitempty"`
	Through Day    `json:",omitempty"`
	Limit   int    `json:",omitempty"`
	Pages   int    `json:",omitempty"` // how many to read at most, or zero for all
}

// An Item is one line of any list: a tagged transfer, an entry, a change or an action.
type Item struct {
	Timestamp   int64     `json:"timestamp,string"`
	Kind        string    `json:"kind,omitempty"`
	ID          string    `json:"id,omitempty"`
	Legs        []api.Leg `json:"legs,omitempty"`
	Amount      int64     `json:"amount,string,omitempty"`
	EffectiveAt int64     `json:"effective_at,string,omitempty"`
	ExpiresAt   int64     `json:"expires_at,string,omitempty"`
	Tags        []string  `json:"tags,omitempty"`
	Force       bool      `json:"force,omitempty"`
}

// A Group is one class of a trial balance.
type Group struct {
	Prefix   string            `json:"prefix"`
	Accounts json.Number       `json:"accounts"`
	Totals   map[string]string `json:"totals"`
}

// A View is the answer to any read.
type View struct {
	Timestamp     int64             `json:"timestamp,string,omitempty"`
	Balance       int64             `json:"balance,string,omitempty"`
	Available     int64             `json:"available,string,omitempty"`
	State         string            `json:"state,omitempty"`
	AsOf          int64             `json:"as_of,string,omitempty"`
	Status        string            `json:"status,omitempty"`
	ExpiresAt     int64             `json:"expires_at,string,omitempty"`
	Legs          []api.Leg         `json:"legs,omitempty"`
	ClosedThrough Day               `json:"closed_through,omitempty"`
	Totals        map[string]string `json:"totals,omitempty"`
	Groups        []Group           `json:"groups,omitempty"`
	Items         []Item            `json:",omitempty"`
	HasMore       bool              `json:",omitempty"`
}

// An Op is one attempt at a write or a read. An attempt at a batch has one for each transfer.
type Op struct {
	history.Attempt
	Via      string
	Restored int64    `json:",omitempty"` // the moment that the cluster was restored to, if it is not the first one
	Write    *Write   `json:",omitempty"`
	Receipt  *Receipt `json:",omitempty"`
	Read     *Read    `json:",omitempty"`
	View     *View    `json:",omitempty"`
}

func (op Op) String() string { return history.JSON(op) }

// Kind is what the operation is counted under.
func (op Op) Kind() (kind, outcome string) {
	switch {
	case op.Read != nil && op.Read.Through != "":
		return "dated " + string(op.Read.Subject), string(op.Result)
	case op.Read != nil:
		return "read " + string(op.Read.Subject), string(op.Result)
	case op.Result != history.Answered:
		return op.Write.kind(), string(op.Result)
	case op.Receipt.declined():
		return op.Write.kind(), op.Receipt.Reason
	}
	return op.Write.kind(), op.Receipt.Status
}
