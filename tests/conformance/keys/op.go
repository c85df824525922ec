// Package keys checks general transactions, through the gRPC service Keys.
//
// Clients read a snapshot of a few shelves of keys, and then put, delete and perhaps pay. Each value
// is written once. Check replays the commits in timestamp order, and wants every read to be true at
// its timestamp, and what a transaction read to be still true at its commit. With check.Order, that is
// strict serializability.
package keys

import (
	"tallydb/conformance/api"
	"tallydb/conformance/history"
)

type Item struct {
	Key   []byte `json:"key"`
	Value []byte `json:"value,omitempty"` // nil if there is none
}

type Span struct {
	Start []byte `json:"start,omitempty"`
	End   []byte `json:"end,omitempty"`
}

func (s Span) has(key string) bool {
	return key >= string(s.Start) && (s.End == nil || key < string(s.End))
}

// A Read is a Get if it has keys, and otherwise a Scan.
type Read struct {
	Keys  [][]byte `json:"keys,omitempty"`
	Range *Span    `json:"range,omitempty"`
	Limit int      `json:"limit,omitempty"`
	At    int64    `json:"at,string,omitempty"`
}

type Commit struct {
	ID       string        `json:"id,omitempty"`
	Snapshot int64         `json:"snapshot,string,omitempty"`
	Reads    [][]byte      `json:"reads,omitempty"`
	Scans    []Span        `json:"scans,omitempty"`
	Writes   []Item        `json:"writes"`
	Transfer *api.Transfer `json:"transfer,omitempty"`
}

func (c *Commit) identity() api.Identity {
	if c.Transfer != nil {
		return c.Transfer.Identity()
	}
	return api.Identity{ID: c.ID}
}

func (c *Commit) dependsOn(key string) bool {
	for _, read := range c.Reads {
		if string(read) == key {
			return true
		}
	}
	for _, span := range c.Scans {
		if span.has(key) {
			return true
		}
	}
	return false
}

type Answer struct {
	api.Receipt
	Items   []Item `json:"items,omitempty"`
	Scanned *Span  `json:"scanned,omitempty"`
	Rest    *Span  `json:"rest,omitempty"`
}

// An Op is one attempt at a read or a commit. The attempts at one commit share its pointer.
type Op struct {
	history.Attempt
	Read   *Read   `json:",omitempty"`
	Commit *Commit `json:",omitempty"`
	Answer Answer
	// After a conflict or a read that was too old, a time that was then still to come, if one was had.
	Latest int64 `json:",omitempty"`
	// OfOldHistory says that a commit had read before a recovery. It may then conflict with no rival.
	OfOldHistory bool `json:",omitempty"`
}

func (op Op) String() string { return history.JSON(op) }

// Kind is what the operation is counted under.
func (op Op) Kind() (kind, outcome string) {
	switch {
	case op.Read != nil && op.Read.Keys != nil:
		return "get", string(op.Result)
	case op.Read != nil:
		return "scan", string(op.Result)
	case op.Commit.Transfer != nil:
		kind = "paying commit"
	default:
		kind = "commit"
	}
	if op.Result == history.Answered {
		return kind, op.Answer.Status
	}
	return kind, string(op.Result)
}
