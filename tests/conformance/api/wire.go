package api

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"sort"
	"strings"
)

type Account struct {
	ID            uint64 `json:"id,string"`
	Currency      string `json:"currency,omitempty"`
	AllowNegative bool   `json:"allow_negative,omitempty"`
}

type Leg struct {
	Account uint64 `json:"account,string"`
	Amount  int64  `json:"amount,string"`
}

type Transfer struct {
	ID   string `json:"id"`
	Legs []Leg  `json:"legs"`
}

// An Identity is an id under one debited account. No two transfers have the same.
type Identity struct {
	Payer uint64 `json:"payer,string"`
	ID    string `json:"id"`
}

// Identity names the payer, which is the debited account with the lowest number.
func (t Transfer) Identity() Identity { return Identity{Canonical(t.Legs)[0].Account, t.ID} }

// Names are the transfer's id under each account that it debits, its Identity first. It takes them all.
func (t Transfer) Names() (names []Identity) {
	for _, leg := range Canonical(t.Legs) {
		if leg.Amount < 0 {
			names = append(names, Identity{leg.Account, t.ID})
		}
	}
	return names
}

// Canonical is the legs as answers list them: the debits and then the credits, each by account.
func Canonical(legs []Leg) []Leg {
	legs = append([]Leg(nil), legs...)
	sort.Slice(legs, func(i, j int) bool {
		if isDebit := legs[i].Amount < 0; isDebit != (legs[j].Amount < 0) {
			return isDebit
		}
		return legs[i].Account < legs[j].Account
	})
	return legs
}

// Shuffled is the legs in a random order. Each copy of a request is sent with an order of its own.
func Shuffled(legs []Leg) []Leg {
	legs = append([]Leg(nil), legs...)
	rand.Shuffle(len(legs), func(i, j int) { legs[i], legs[j] = legs[j], legs[i] })
	return legs
}

// MarshalJSON shuffles the legs, so that no two tries of a transfer need be alike.
func (t Transfer) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"id": t.ID, "legs": Shuffled(t.Legs)})
}

// Path is where the transfer is looked up. Every byte of the id is escaped.
func (i Identity) Path() string {
	var escaped strings.Builder
	for _, b := range []byte(i.ID) {
		fmt.Fprintf(&escaped, "%%%02X", b)
	}
	return fmt.Sprintf("/v1/accounts/%d/transfers/%s", i.Payer, escaped.String())
}

type Receipt struct {
	Status    string `json:"status"`
	Reason    string `json:"reason,omitempty"`
	Blamed    uint64 `json:"account,string,omitempty"` // the account that the reason is true of
	Timestamp int64  `json:"timestamp,string"`
}

func (r Receipt) Committed() bool { return r.Status == "committed" }

// A Record is a transfer as it is looked up.
type Record struct {
	Receipt
	Legs []Leg `json:"legs"`
}

type Balance struct {
	Account uint64 `json:"account,string"`
	Balance *int64 `json:"balance,string"` // nil if there was no such account
}

type Snapshot struct {
	Timestamp int64     `json:"timestamp,string"`
	Balances  []Balance `json:"balances"`
}

type Entry struct {
	Identity
	Amount    int64 `json:"amount,string"`
	Balance   int64 `json:"balance,string"`
	Timestamp int64 `json:"timestamp,string"`
}

type Page struct {
	Entries []Entry `json:"entries"`
	Next    string  `json:"next"`
	Opening int64   `json:"opening,string"`
	Closing int64   `json:"closing,string"`
}

type Audit struct {
	Timestamp int64             `json:"timestamp,string"`
	Accounts  int               `json:"accounts"`
	Totals    map[string]string `json:"totals"`
	Balanced  bool              `json:"balanced"`
}

type Interval struct {
	Earliest int64 `json:"earliest,string"`
	Latest   int64 `json:"latest,string"`
}

type Range struct {
	ID         int     `json:"id"`
	Generation int     `json:"generation"`
	Start      *uint64 `json:"start,string"`
	End        *uint64 `json:"end,string"`
	Replicas   []int   `json:"replicas"`
	Leader     int     `json:"leader"`
	Kind       string  `json:"kind"`
	Fresh      bool    `json:"fresh"` // whether its leaseholder answered
}

type Comparison struct {
	Agree  bool
	Ranges []struct {
		Range    int
		Replicas []struct {
			Node     int
			Checksum *string // nil if the node did not answer
		}
	}
}

type Problem struct {
	Status int    `json:"status"`
	Code   string `json:"code"`
	Field  string `json:"field"`
	Detail string `json:"detail"`
}

var statusOf = map[string]int{
	"invalid": 400, "unauthenticated": 401, "forbidden": 403,
	"not_found": 404, "method_not_allowed": 405, "id_conflict": 409, "history_changed": 410, "too_large": 413,
	"overloaded": 429, "unavailable": 503, "clock_uncertain": 503, "outcome_unknown": 504,
}

func (p Problem) Documented() bool { return p.Status != 0 && statusOf[p.Code] == p.Status }

// Ranges lists every range, or with a query such as "?account=7", some.
func (n Node) Ranges(query string) ([]Range, error) {
	var answer struct{ Ranges []Range }
	err := n.Get("/v1/ranges" + query).Into(&answer)
	return answer.Ranges, err
}

// RangeOf finds the range that holds an account's balance.
func (n Node) RangeOf(account uint64) (Range, error) {
	ranges, err := n.Ranges(fmt.Sprint("?account=", account))
	if err != nil {
		return Range{}, err
	}
	if len(ranges) != 1 {
		return Range{}, fmt.Errorf("%d ranges hold account %d", len(ranges), account)
	}
	return ranges[0], nil
}
