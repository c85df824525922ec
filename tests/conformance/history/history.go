// Package history is the record of what clients sent and what came back.
package history

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tallydb/conformance/api"
)

type Kind string

const (
	Open      Kind = "open"
	Transfer  Kind = "transfer"
	Lookup    Kind = "lookup"
	Balances  Kind = "balances"
	Statement Kind = "statement"
	Audit     Kind = "audit"
	Clock     Kind = "clock"
	Ranges    Kind = "ranges"
	// Restart is no request, but a span in which only its node's own clients may fail. It follows SIGTERM.
	Restart Kind = "restart"
	// Outage is no request, but a span in which the cluster must not decide any transfer, or go on reading the present.
	Outage Kind = "outage"
	// Strangers is no request either. Its Audit counts the accounts that were there before the load.
	Strangers Kind = "strangers"
)

type Result string

const (
	Answered  Result = "answered"
	Missing   Result = "missing"   // 404
	Conflict  Result = "conflict"  // 409
	Refused   Result = "refused"   // 429, 503, or no connection: it never takes effect
	Unknown   Result = "unknown"   // 504, or a broken connection: it may
	Overdue   Result = "overdue"   // no answer by the deadline
	Malformed Result = "malformed" // an answer that the interface does not allow
)

// An Op is one attempt at one request. Call and Return are read from the checker's own monotonic
// clock, and are never compared with the database's timestamps.
type Op struct {
	Kind         Kind
	Node         int
	Call, Return time.Duration
	Result       Result
	Detail       string `json:",omitempty"`

	// The request, as far as the kind has these.
	Account   *api.Account  `json:",omitempty"` // to open, or whose statement to read
	Identity  *api.Identity `json:",omitempty"`
	Legs      []api.Leg     `json:",omitempty"` // as sent, or as looked up
	Accounts  []uint64      `json:",omitempty"`
	At        int64         `json:",omitempty"`
	Staleness time.Duration `json:",omitempty"`
	Limit     int           `json:",omitempty"`
	Before    int64         `json:",omitempty"` // the timestamp at which the previous page ended

	// The answer.
	Receipt  *api.Receipt  `json:",omitempty"`
	Snapshot *api.Snapshot `json:",omitempty"`
	Page     *api.Page     `json:",omitempty"`
	Audit    *api.Audit    `json:",omitempty"`
	Interval *api.Interval `json:",omitempty"`
	Ranges   []api.Range   `json:",omitempty"`
}

// Settled says whether there is no point in asking again.
func (op Op) Settled() bool {
	return op.Result == Answered || op.Result == Missing || op.Result == Conflict
}

// MayHaveActed says whether a write was allowed to change anything.
func (op Op) MayHaveActed() bool { return op.Result != Refused && op.Result != Conflict }

func (op Op) String() string {
	text, _ := json.Marshal(op)
	return string(text)
}

// A Recorder collects operations from many goroutines.
type Recorder struct {
	began time.Time
	mu    sync.Mutex
	ops   []Op

	changing atomic.Int64 // until when a request may begin that gets `history_changed`
}

// ChangeHistory says that the cluster is about to be recovered. Until the result is called, its clients cannot
// be expected to name the new history, so `history_changed` is a refusal like any other. At other times it is malformed.
func (r *Recorder) ChangeHistory() (named func()) {
	r.changing.Store(math.MaxInt64)
	return func() { r.changing.Store(int64(r.Now())) }
}

// HasGap says whether a recovery has begun.
func (r *Recorder) HasGap() bool { return r.changing.Load() != 0 }

// Predates says whether a timestamp is from before the end of the latest recovery.
func (r *Recorder) Predates(timestamp int64) bool {
	return r.HasGap() && timestamp-r.began.UnixNano() < r.changing.Load()
}

// Start gives the parameter with which a reader goes on from a page: its cursor, unless a recovery has come
// between. The reader then has to name the new history, and go on from the page's timestamp.
func (r *Recorder) Start(from Place, through int64) map[string]any {
	switch {
	case from.Cursor != "" && int64(from.Call) > r.changing.Load():
		return map[string]any{"cursor": from.Cursor}
	case through != 0:
		return map[string]any{"since": through}
	}
	return map[string]any{}
}

// A Place is the cursor of a page, and when that page was asked for.
type Place struct {
	Cursor string
	Call   time.Duration
}

// OfChangedHistory is the result of a request that began at a moment, and got `history_changed`.
func (r *Recorder) OfChangedHistory(call time.Duration) Result {
	if int64(call) <= r.changing.Load() {
		return Refused
	}
	return Malformed
}

func NewRecorder() *Recorder { return &Recorder{began: time.Now()} }

func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

func (r *Recorder) Add(op Op) Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ops = append(r.ops, op)
	return op
}

// Ops returns what has been recorded so far, which the caller must not change.
func (r *Recorder) Ops() []Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ops
}

// Save writes one line of JSON for each operation.
func Save[T fmt.Stringer](path string, ops []T) error {
	var lines []byte
	for _, op := range ops {
		lines = append(append(lines, op.String()...), '\n')
	}
	return os.WriteFile(path, lines, 0o644)
}
