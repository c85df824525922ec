package tallydb

import (
	"context"
	"math/rand"
	"time"

	"tallydb.example/tallydb/internal/pb"
)

// Retries pause for a random time up to a bound, which doubles from the first to the last.
const (
	firstPause = 10 * time.Millisecond
	lastPause  = time.Second
)

// retry tries until there is an answer that another try would not change, or the time is up.
func (c *Client) retry(ctx context.Context, effect effect, try func(context.Context) (*pb.StreamAnswer, *Error)) (*pb.StreamAnswer, error) {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.config.Timeout)
		defer cancel()
	}
	call := tries{effect: effect}
	for bound := firstPause; call.note(try(ctx)) && c.pause(ctx, bound); {
		if bound *= 2; bound > lastPause {
			bound = lastPause
		}
	}
	answer, problem := call.conclude()
	if problem == nil {
		return answer, nil
	}
	final := *problem
	if problem.isTransient() && !problem.Is(ErrOutcomeUnknown) && c.life.Err() != nil {
		final = *ErrClosed
	}
	final.cause = ctx.Err()
	return nil, &final
}

// pause waits for a random time up to bound ("full jitter"), and says whether to go on.
func (c *Client) pause(ctx context.Context, bound time.Duration) bool {
	timer := time.NewTimer(time.Duration(rand.Int63n(int64(bound))))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	case <-c.life.Done():
	}
	return ctx.Err() == nil && c.life.Err() == nil
}

// tries is the history of one call's tries. It is the one place that knows whether the call is in doubt.
type tries struct {
	effect  effect
	inDoubt bool
	// The last answer. That of a batch has what the earlier ones add.
	answer *pb.StreamAnswer
	// The last problem of a whole try.
	problem *Error
}

// note takes a try's answer or problem, and says whether another try might do better.
func (t *tries) note(answer *pb.StreamAnswer, problem *Error) bool {
	// The ledger does not remember this decline, so an earlier try may yet find the hold.
	if t.inDoubt && answer.GetReceipt().GetReason()+answer.GetHoldReceipt().GetReason() == string(UnknownHold) {
		problem = &Error{Code: ErrOutcomeUnknown.Code, Detail: "there is no such hold yet, but an earlier try is in doubt"}
	}
	if t.problem = problem; problem != nil {
		t.inDoubt = t.inDoubt || t.effect == writes && problem.Is(ErrOutcomeUnknown)
		return problem.isTransient()
	}
	// A refusal undoes neither an item's earlier receipt nor the doubt about it.
	items := answer.GetResults().GetResults()
	for i, earlier := range t.answer.GetResults().GetResults() {
		mayHaveHappened := earlier.GetReceipt() != nil || earlier.GetProblem().GetCode() == ErrOutcomeUnknown.Code
		if mayHaveHappened && i < len(items) && isRefused(items[i]) {
			items[i] = earlier
		}
	}
	t.answer = answer
	return isCutShort(answer)
}

// conclude gives the call's answer or problem. Once any try may have taken effect, no later refusal can
// say that nothing happened. The exception is a conflict, which shows that another write has the id.
func (t *tries) conclude() (*pb.StreamAnswer, *Error) {
	for _, item := range t.answer.GetResults().GetResults() {
		if t.inDoubt && isRefused(item) {
			item.GetProblem().Code, item.GetProblem().Field = ErrOutcomeUnknown.Code, nil
		}
	}
	switch {
	case t.answer != nil || t.problem == nil:
		return t.answer, nil
	case t.inDoubt && !t.problem.Is(ErrIDConflict):
		return nil, &Error{Code: ErrOutcomeUnknown.Code, Detail: t.problem.Detail}
	}
	return nil, t.problem.withoutDoubt()
}

// isRefused says whether an item has a problem that speaks only for its own try.
func isRefused(item *pb.TransferResult) bool {
	return item.GetProblem() != nil && item.GetProblem().Code != ErrIDConflict.Code
}

// isCutShort says whether an answer is that of a batch which a retry may take further.
func isCutShort(answer *pb.StreamAnswer) bool {
	for _, item := range answer.GetResults().GetResults() {
		// A problem with a field is that of an item which waits for an invalid one.
		if problem := fromProblem(item.GetProblem()); problem != nil && problem.isTransient() && problem.Field == "" {
			return true
		}
	}
	return false
}
