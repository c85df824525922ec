package tallydb

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	"tallydb.example/tallydb/internal/pb"
)

const (
	// A batch ends with the request that takes it over this size.
	batchBytes = 128 << 10
	// The most that a request's tag and length add to its size.
	envelopeBytes = 16
	// The bound on the pause after a stream has ended, or every node has been tried in vain.
	reconnectPause = 50 * time.Millisecond
)

var errUnsent = &Error{Code: ErrUnavailable.Code, Detail: "no node took the request in time"}

// That release would drop the history, and a write's UpTo, Force, names and tags.
var errNoHistory = olderNode("names no history", "tallydb-history")

// An attempt is one try at a request.
type attempt struct {
	request *pb.StreamRequest
	effect  effect
	size    int
	// Set by whichever comes first: the stream, to send it, or its caller, to withdraw it.
	claimed atomic.Bool
	// Has room for the one result.
	done chan result
}

// showsContact says whether a useful answer is one that no node can give while it is cut off. Such a
// node can still read the past, and find fault with a request.
func (a *attempt) showsContact(answer *pb.StreamAnswer) bool {
	if batch := answer.GetResults(); batch != nil {
		for _, item := range batch.Results {
			if item.GetReceipt() != nil {
				return true
			}
		}
		return false
	}
	account, balances := a.request.GetGetAccount(), a.request.GetGetBalances()
	readsPresent := account != nil && account.At == nil || balances != nil && balances.At == nil && balances.GetMaxStalenessMs() == 0
	return answer.GetProblem() == nil && (a.effect == writes || readsPresent)
}

type result struct {
	answer  *pb.StreamAnswer
	problem *Error
}

// try has an attempt sent once, and waits for what comes of it.
func (c *Client) try(ctx context.Context, a *attempt) (*pb.StreamAnswer, *Error) {
	if ctx.Err() != nil {
		return nil, errUnsent
	}
	select {
	case c.queue <- a:
		select {
		case result := <-a.done:
			return result.answer, result.problem
		case <-ctx.Done():
		case <-c.life.Done():
		}
	case <-ctx.Done():
	case <-c.life.Done():
	}
	if a.claimed.CompareAndSwap(false, true) {
		return nil, errUnsent
	}
	return nil, &Error{Code: ErrOutcomeUnknown.Code, Detail: "no answer came in time"}
}

// keepStream keeps a stream open to one node after another, until the client is closed.
func (c *Client) keepStream() {
	for failures := 0; c.life.Err() == nil; c.leaveNode() {
		refusal := c.converse()
		if refusal == nil {
			failures = 0
			c.pause(c.life, reconnectPause)
			continue
		}
		if failures++; failures < len(c.config.Addresses) && refusal.isTransient() {
			continue
		}
		if !refusal.isTransient() {
			c.left.supersede()
		}
		c.refuseQueued(refusal)
		c.pause(c.life, reconnectPause)
	}
}

// refuseQueued tells the waiting callers why no stream opened. They try again themselves if that could help.
// It claims no attempt, since a caller whose time runs out just then would take its attempt for sent.
func (c *Client) refuseQueued(refusal *Error) {
	for waiting := len(c.queue); waiting > 0; waiting-- {
		if a := takeWaiting(c.queue); a != nil {
			a.done <- result{problem: refusal}
		}
	}
}

func takeWaiting(queue <-chan *attempt) *attempt {
	select {
	case a := <-queue:
		return a
	default:
		return nil
	}
}

// leaveNode moves the stream on, and the unary calls too if they go to the same node.
func (c *Client) leaveNode() {
	node := c.streamNode.Load()
	c.leaveUnaryNode(node)
	c.streamNode.Store(c.next(node))
}

// converse carries requests to the current node until the stream ends or falls silent. If the stream
// cannot be opened, it sends nothing and says why.
func (c *Client) converse() *Error {
	ctx, hangUp := context.WithCancel(c.withHeaders(c.life))
	channel := c.channels.borrow(c.streamNode.Load())
	s := &stream{unanswered: map[uint64]*attempt{}, patience: &c.patience, hangUp: hangUp}
	if c.left != nil {
		go s.prove(ctx, channel)
	}
	if refusal := c.open(ctx, channel, s); refusal != nil {
		hangUp()
		c.channels.giveBack(channel)
		return refusal
	}
	c.left.supersede()
	c.left = s

	s.sending, s.leave = context.WithCancel(ctx)
	s.watchdog = time.AfterFunc(unbounded, s.expire)
	go func() {
		s.run(c.queue)
		c.channels.giveBack(channel)
	}()
	<-s.sending.Done()
	return nil
}

func (c *Client) open(ctx context.Context, channel *channel, s *stream) *Error {
	heartbeat := strconv.FormatInt(c.config.SilenceTimeout.Milliseconds()/probes, 10)
	ctx = metadata.AppendToOutgoingContext(ctx, "tallydb-heartbeat-ms", heartbeat)
	defer time.AfterFunc(c.config.SilenceTimeout, s.hangUp).Stop()

	var err error
	if s.rpc, err = pb.NewLedgerStreamClient(channel).Exchange(ctx); err != nil {
		return fromStatus(err, nil).withoutDoubt()
	}
	// Headers show that the node has taken the token, so a refusal leaves no request in doubt.
	headers, _ := s.rpc.Header()
	if headers == nil {
		_, err = s.rpc.Recv()
		return fromStatus(err, s.rpc.Trailer()).withoutDoubt()
	}
	if problem := c.keepToHistory(headers); problem != nil {
		return problem.withoutDoubt()
	}
	return nil
}

// keepToHistory learns the history from a reply, or refuses a reply of another one. Such a reply answers
// a request that left before the history was known, so the next try settles the matter.
func (c *Client) keepToHistory(headers metadata.MD) *Error {
	histories := headers.Get("tallydb-history")
	if len(histories) == 0 {
		return errNoHistory
	}
	for _, named := range histories {
		seen := c.seenHistory.Load()
		if seen == nil || isPartOf(*seen, named) {
			if named := named; !c.seenHistory.CompareAndSwap(seen, &named) {
				return c.keepToHistory(headers)
			}
		} else if named != *seen && !isPartOf(named, *seen) {
			return &Error{Code: ErrOutcomeUnknown.Code, Detail: "a node of another history has answered"}
		}
	}
	return nil
}

// isPartOf reports whether part is what a node calls this history while it knows only its cluster.
func isPartOf(part, history string) bool {
	return strings.HasSuffix(part, "@") && strings.HasPrefix(history, part)
}

// withHeaders replaces any headers of the caller's, which are meant for other services.
func (c *Client) withHeaders(ctx context.Context) context.Context {
	ctx = metadata.NewOutgoingContext(ctx, nil)
	if c.config.History != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "tallydb-history", c.config.History)
	} else if seen := c.seenHistory.Load(); seen != nil {
		ctx = metadata.AppendToOutgoingContext(ctx, "tallydb-history-seen", *seen)
	}
	if c.config.Token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.config.Token)
}

// patience says how long a node may be silent about a request. Each try gets longer than the last, so that
// a large message gets through a slow link in the end.
type patience struct {
	usual time.Duration

	mutex sync.Mutex
	// The requests that were last taken from a silent node, and what they are now allowed.
	retried map[*pb.StreamRequest]bool
	longer  time.Duration
}

func (p *patience) with(request *pb.StreamRequest, isProven bool) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isProven && p.retried[request] {
		return p.longer
	}
	return p.usual
}

func (p *patience) extend(unanswered map[uint64]*attempt, isProven bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	retried, isAgain := map[*pb.StreamRequest]bool{}, false
	for _, a := range unanswered {
		retried[a.request] = true
		isAgain = isAgain || p.retried[a.request]
	}
	if p.retried = retried; !isAgain {
		p.longer = 2 * p.usual
	} else if isProven {
		p.longer *= 2
	}
}

// A stream is one call of LedgerStream.Exchange.
//
// New requests leave a silent node at once. Those that it has are sent again only when another stream has
// opened, which shows that the silence is not the network's.
type stream struct {
	rpc      pb.LedgerStream_ExchangeClient
	patience *patience
	hangUp   func()
	// Ends when the stream is left, or has ended.
	sending context.Context
	leave   func()

	mutex      sync.Mutex
	unanswered map[uint64]*attempt
	// No lower tag is unanswered.
	oldestTag uint64
	// It runs while the node owes a useful answer to the awaited request.
	watchdog *time.Timer
	// The request that was last refused, or else the oldest. Nil while the watchdog is stopped.
	awaited *pb.StreamRequest
	// The watchdog has fired, and no useful answer has come since.
	isOverdue    bool
	isSuperseded bool
	// Its node has answered a probe, so a silence may be that of a large message on a slow link.
	isProven bool
}

func (s *stream) prove(ctx context.Context, channel *channel) {
	if _, err := pb.NewLedgerClient(channel).GetPeriods(ctx, &pb.GetPeriodsRequest{}); err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isProven = true; s.awaited != nil && !s.isOverdue && ctx.Err() == nil {
		s.restartWatchdog()
	}
}

func (s *stream) run(queue <-chan *attempt) {
	sent := make(chan struct{})
	go func() {
		s.send(s.sending, queue)
		close(sent)
	}()
	err := s.receive()
	s.hangUp()
	<-sent
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watchdog.Stop()
	if s.isOverdue && len(s.unanswered) > 0 {
		s.patience.extend(s.unanswered, s.isProven)
	}
	for _, a := range s.unanswered {
		a.done <- result{problem: &Error{Code: ErrOutcomeUnknown.Code, Detail: "the stream ended: " + err.Error()}}
	}
}

func (s *stream) expire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isOverdue = true
	s.leave()
	s.endIfDone()
}

// supersede notes that another stream has opened, or that none will. There may be no stream yet.
func (s *stream) supersede() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSuperseded = true
	s.endIfDone()
}

func (s *stream) endIfDone() {
	if s.sending.Err() != nil && (len(s.unanswered) == 0 || s.isOverdue && s.isSuperseded) {
		s.hangUp()
	}
}

// send puts all that is waiting into each message. With no timer, a lone request leaves at once,
// and batches grow with the load.
func (s *stream) send(ctx context.Context, queue <-chan *attempt) {
	for tag := uint64(0); ctx.Err() == nil; {
		var next *attempt
		select {
		case next = <-queue:
		case <-ctx.Done():
			return
		}
		message := &pb.StreamRequests{}
		s.mutex.Lock()
		for size := 0; next != nil; {
			if next.claimed.CompareAndSwap(false, true) {
				tag++
				size += next.size + envelopeBytes
				s.unanswered[tag] = next
				message.Requests = append(message.Requests, &pb.StreamRequest{Tag: tag, Call: next.request.Call})
			}
			if next = nil; size < batchBytes {
				next = takeWaiting(queue)
			}
		}
		if s.awaited == nil {
			s.restartWatchdog()
		}
		s.mutex.Unlock()
		// If this fails, receive learns why.
		if s.rpc.Send(message) != nil {
			return
		}
	}
}

// receive hands out answers until the stream ends.
func (s *stream) receive() error {
	for isUseful := true; ; {
		message, err := s.rpc.Recv()
		if err != nil {
			return err
		}
		s.mutex.Lock()
		// A node that only says "not now", as one that is cut off does, is no better than a silent one.
		// A message with no answers is a heartbeat, which does not make up for that.
		isUseful = isUseful && len(message.Answers) == 0
		// Nor do answers to other requests, unless they show that the node reaches the cluster.
		hasContact, hasAwaited := isUseful, false
		for _, answer := range message.Answers {
			a := s.unanswered[answer.Tag]
			if a == nil {
				continue
			}
			problem := fromProblem(answer.GetProblem())
			if problem != nil && problem.isTransient() || isCutShort(answer) {
				s.awaited, hasAwaited = a.request, false
			} else {
				isUseful = true
				hasContact = hasContact || a.showsContact(answer)
				hasAwaited = hasAwaited || a.request == s.awaited
			}
			delete(s.unanswered, answer.Tag)
			a.done <- result{answer, problem}
		}
		if hasContact || hasAwaited {
			s.restartWatchdog()
		}
		s.endIfDone()
		s.mutex.Unlock()
	}
}

func (s *stream) restartWatchdog() {
	s.isOverdue = false
	if len(s.unanswered) == 0 {
		s.awaited = nil
		s.watchdog.Stop()
		return
	}
	for s.unanswered[s.oldestTag] == nil {
		s.oldestTag++
	}
	s.awaited = s.unanswered[s.oldestTag].request
	s.watchdog.Reset(s.patience.with(s.awaited, s.isProven))
}
