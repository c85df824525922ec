package history

import (
	"encoding/json"
	"time"

	"tallydb/conformance/api"
)

// A Change is a commit as the change feed tells of it. All metadata in the workloads is a number.
type Change struct {
	Kind          string        `json:"kind"`
	Timestamp     int64         `json:"timestamp,string"`
	Payer         uint64        `json:"payer,string,omitempty"`
	Account       uint64        `json:"account,string,omitempty"`
	ID            string        `json:"id,omitempty"`
	Legs          []api.Leg     `json:"legs,omitempty"`
	Metadata      json.Number   `json:"metadata,omitempty"`
	Hold          string        `json:"hold,omitempty"`
	Final         bool          `json:"final,omitempty"`
	ExpiresAt     int64         `json:"expires_at,string,omitempty"`
	Currency      string        `json:"currency,omitempty"`
	AllowNegative bool          `json:"allow_negative,omitempty"`
	CreditLimit   int64         `json:"credit_limit,string,omitempty"`
	Reference     string        `json:"reference,omitempty"`
	Reverses      *api.Identity `json:"reverses,omitempty"`
	EffectiveAt   int64         `json:"effective_at,string,omitempty"`
}

// Owner is the account whose consumer gets the change.
func (c Change) Owner() uint64 {
	if c.Account != 0 {
		return c.Account
	}
	return c.Payer
}

func (c Change) String() string { return JSON(c) }

// A Commit is a change that a workload's own history proves, without the feed.
type Commit struct {
	Change
	Shown time.Duration // when a client first heard of it
	Place int           // in its atomic batch
}
