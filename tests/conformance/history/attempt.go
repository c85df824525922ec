package history

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tallydb/conformance/api"
)

const (
	Aborted Result = "aborted" // a transaction's conflict
	TooOld  Result = "too old" // below the retention window
	Denied  Result = "denied"  // 401 or 403
	Invalid Result = "invalid" // 400, where a workload expects it
)

// An Attempt is what every request of the wallets, the keys and the tokens has in common.
type Attempt struct {
	Node         int
	Call, Return time.Duration
	Result       Result
	Detail       string `json:",omitempty"`
}

// InDoubt says whether a write may have taken effect unseen.
func (a Attempt) InDoubt() bool {
	return a.Result == Unknown || a.Result == Overdue || a.Result == Malformed
}

// Settled says whether there is no point in asking again.
func (a Attempt) Settled() bool { return !a.InDoubt() && a.Result != Refused }

// Try times a request, and decodes its answer if there is one.
func (r *Recorder) Try(node int, answer any, send func() api.Reply) Attempt {
	a := Attempt{Node: node, Call: r.Now()}
	reply := send()
	a.Return = r.Now()
	if a.Result = classify(reply, answer); reply.Status == http.StatusGone {
		a.Result = r.OfChangedHistory(a.Call)
	}
	if a.Result != Answered {
		a.Detail = reply.String()
	}
	return a
}

var resultOfStatus = map[int]Result{401: Denied, 403: Denied, 404: Missing, 409: Conflict, 429: Refused, 503: Refused, 504: Unknown}

func classify(reply api.Reply, answer any) Result {
	problem, err := reply.Problem()
	switch {
	case reply.NeverSent():
		return Refused
	case reply.TimedOut():
		return Overdue
	case reply.Err != nil:
		return Unknown
	case reply.Status == api.Aborted:
		return Aborted
	case reply.OK() || reply.Status == http.StatusUnprocessableEntity:
		if json.Unmarshal(reply.Body, answer) == nil {
			return Answered
		}
	case err != nil:
	case problem.Field == "at" && strings.Contains(problem.Detail, "older than the history that is kept"):
		return TooOld
	case resultOfStatus[problem.Status] != "":
		return resultOfStatus[problem.Status]
	}
	return Malformed
}

// OfProblem is the result of one item of a batch that has no receipt.
func OfProblem(item []byte) Result {
	var problem api.Problem
	if json.Unmarshal(item, &problem) != nil || !problem.Documented() || resultOfStatus[problem.Status] == "" {
		return Malformed
	}
	return resultOfStatus[problem.Status]
}

// TrySQL times some statements.
func (r *Recorder) TrySQL(node int, run func() error) Attempt {
	a := Attempt{Node: node, Call: r.Now(), Result: Answered}
	err := run()
	if a.Return = r.Now(); err == nil {
		return a
	}
	var refusal *pgconn.PgError
	switch a.Detail = err.Error(); {
	case pgconn.Timeout(err):
		a.Result = Overdue
	case !errors.As(err, &refusal):
		a.Result = Unknown
	case strings.HasPrefix(refusal.Code, "57P"):
		a.Result = Refused
	case refusal.Code == api.SQLHistoryChanged:
		a.Result = r.OfChangedHistory(a.Call)
	case strings.HasPrefix(refusal.Code, "28") || refusal.Code == "42501":
		a.Result = Denied
	default:
		a.Result = Malformed
	}
	return a
}

// A Log collects operations from many goroutines.
type Log[T any] struct {
	mu  sync.Mutex
	ops []T
}

func (l *Log[T]) Add(op T) T {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ops = append(l.ops, op)
	return op
}

// Ops returns what has been added so far, which the caller must not change.
func (l *Log[T]) Ops() []T {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ops
}

// JSON is an operation's line in the saved history.
func JSON(op any) string {
	text, _ := json.Marshal(op)
	return string(text)
}
