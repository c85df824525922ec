// Package tallydb is a client of TallyDB, a ledger database.
//
//	client, err := tallydb.Connect(tallydb.Config{Addresses: []string{"db-a:7401", "db-b:7401"}})
//	receipt, err := client.Transfer(ctx, tallydb.Transfer{
//		ID:   tallydb.NewID(),
//		Legs: []tallydb.Leg{{Account: alice, Amount: -2500}, {Account: shop, Amount: 2500}},
//	})
//	if err == nil && receipt.Decline != nil { /* The ledger said no, for good. */ }
//
// Every method blocks, and any number of goroutines may call at once. Their requests share one
// stream to one node, in batches, so make one Client for the process.
//
// A request is retried, on another node if need be, until it has an answer or its context ends. That
// is safe because every write is idempotent. If a write fails with ErrOutcomeUnknown, or the program
// crashes, send it again later with the same ID. After any other error, nothing has happened.
package tallydb

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"tallydb.example/tallydb/internal/pb"
)

const (
	// A request must fit in a stream's message, even behind a batch that is nearly full.
	maxRequestBytes = 1<<20 - 2*batchBytes
	// A larger batch goes as a unary call, whose body has at most 16 MiB with gRPC's prefix.
	maxUnaryBytes = 16<<20 - 5
	// So that no sum of timeouts overflows.
	maxSilenceTimeout = 24 * 24 * time.Hour
	// How often a node is probed within the silence that it is allowed.
	probes = 4
	// An HTTP/2 window that no load fills.
	windowBytes = 16 << 20
)

// Config says how to reach a cluster.
type Config struct {
	// The gRPC addresses of some nodes, as host:port. Give several, to survive the loss of one.
	Addresses []string
	// For a secure cluster, settings that trust its authority, and a token.
	// TLS gains encryption, and lets a token be sent. It is off because a cluster has none until it
	// is given certificates; turn it on for every cluster that has them. Neither its gain nor its
	// cost to a client was measured. See journal/security.md.
	TLS   *tls.Config
	Token string
	// How long a call may take if its context has no deadline. The default is 30 seconds.
	Timeout time.Duration
	// The client leaves a node that has owed answers this long, and has sent no useful one. The
	// default is 3 seconds.
	SilenceTimeout time.Duration
	// The Client.History that the program's times and cursors are of. They may then lie in the gap
	// that a restore or a recovery has left.
	History string
}

// A Client is a connection to a cluster.
type Client struct {
	config   Config
	channels *channels
	// The index of the node that has the stream, or is being tried.
	streamNode atomic.Int32
	// The index of the node for calls that a stream cannot carry.
	unaryNode atomic.Int32
	queue     chan *attempt
	// The last stream that was open. Only keepStream uses it.
	left     *stream
	patience patience
	// The first history that a node has named, or as much of its id as is known.
	seenHistory atomic.Pointer[string]
	// Ends when the client is closed.
	life context.Context
	stop context.CancelFunc
}

// Connect returns at once, and connects in the background. It fails only if config is wrong.
func Connect(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("tallydb: no address is given")
	}
	if config.Token != "" && config.TLS == nil {
		return nil, errors.New("tallydb: a token is sent only over TLS")
	}
	if config.Timeout == 0 {
		config.Timeout = 30 * time.Second
	}
	if config.SilenceTimeout == 0 {
		config.SilenceTimeout = 3 * time.Second
	}
	if config.SilenceTimeout > maxSilenceTimeout {
		config.SilenceTimeout = maxSilenceTimeout
	}
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = credentials.NewTLS(config.TLS)
	}
	redial := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: lastPause}

	channels, err := newChannels(len(config.Addresses), config.SilenceTimeout/2, func(node int32) (*grpc.ClientConn, error) {
		return grpc.NewClient(config.Addresses[node],
			grpc.WithTransportCredentials(security),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: config.SilenceTimeout}),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second}),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
			grpc.WithInitialWindowSize(windowBytes),
			grpc.WithInitialConnWindowSize(windowBytes))
	})
	if err != nil {
		return nil, fmt.Errorf("tallydb: %w", err)
	}

	c := &Client{config: config, channels: channels, queue: make(chan *attempt, 4096)}
	c.patience.usual = config.SilenceTimeout
	c.life, c.stop = context.WithCancel(context.Background())
	// So that many processes spread over the nodes.
	c.streamNode.Store(int32(uuid.New().ID() % uint32(len(config.Addresses))))
	c.unaryNode.Store(c.streamNode.Load())
	go c.keepStream()
	return c, nil
}

// Close ends the calls under way, and all later ones, with ErrClosed or ErrOutcomeUnknown.
func (c *Client) Close() {
	c.stop()
	c.channels.close()
}

// Address is that of the node that the client is using.
func (c *Client) Address() string {
	return c.config.Addresses[c.streamNode.Load()]
}

// History is that of the books which the client keeps to. It is empty until a node has answered.
func (c *Client) History() string {
	if seen := c.seenHistory.Load(); seen != nil && c.config.History == "" {
		return *seen
	}
	return c.config.History
}

// NewID makes an id for a transfer or a hold: a time-ordered UUID (version 7). Store it before
// sending the write, so that the program can send it again after a crash.
func NewID() string {
	return uuid.Must(uuid.NewV7()).String()
}

type effect bool

const (
	reads  effect = false
	writes effect = true
)

// ask sends a request on the stream, until it has an answer that another try would not change.
func (c *Client) ask(ctx context.Context, effect effect, request *pb.StreamRequest) (*pb.StreamAnswer, error) {
	// A request that cannot be sent would end the stream for everybody, again and again.
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, &Error{Code: ErrInvalid.Code, Detail: err.Error()}
	}
	if batch := request.GetCreateTransfers(); batch != nil && len(encoded) > maxRequestBytes {
		return c.sendLargeBatch(ctx, batch)
	}
	if len(encoded) > maxRequestBytes {
		return nil, &Error{Code: ErrTooLarge.Code, Detail: fmt.Sprintf("a request has at most %d bytes", maxRequestBytes)}
	}
	return c.retry(ctx, effect, func(ctx context.Context) (*pb.StreamAnswer, *Error) {
		return c.try(ctx, &attempt{request: request, effect: effect, size: len(encoded), done: make(chan result, 1)})
	})
}

// sendLargeBatch is ask for a batch that no message of a stream can hold.
func (c *Client) sendLargeBatch(ctx context.Context, batch *pb.CreateTransfersRequest) (*pb.StreamAnswer, error) {
	if proto.Size(batch) > maxUnaryBytes {
		return nil, &Error{Code: ErrTooLarge.Code, Detail: fmt.Sprintf("a batch has at most %d bytes", maxUnaryBytes)}
	}
	began := time.Now()
	return c.retry(ctx, writes, func(ctx context.Context) (*pb.StreamAnswer, *Error) {
		node, results := c.unaryNode.Load(), &pb.CreateTransfersResponse{}
		// It reads first, since the write must name the history, and must reach a node that knows of those.
		problem := c.invoke(ctx, node, pb.Ledger_GetPeriods_FullMethodName, &pb.GetPeriodsRequest{}, &pb.Periods{}, 0, began)
		if problem != nil {
			return nil, problem.withoutDoubt()
		}
		problem = c.invoke(ctx, node, pb.Ledger_CreateTransfers_FullMethodName, batch, results, unbounded, began)
		if problem == errNoHistory {
			problem = &Error{Code: ErrOutcomeUnknown.Code, Detail: problem.Detail}
		}
		if problem != nil {
			return nil, problem
		}
		answer := &pb.StreamAnswer{Reply: &pb.StreamAnswer_Results{Results: results}}
		if isCutShort(answer) {
			c.leaveUnaryNode(node)
		}
		return answer, nil
	})
}

// unbounded is the work of a call that may take all the time that its caller has. Its node is probed.
const unbounded = time.Duration(math.MaxInt64 / 2)

// call makes a unary call that changes nothing. A healthy node usually takes no longer than work.
func (c *Client) call(ctx context.Context, method string, request, answer proto.Message, work time.Duration) error {
	if _, err := proto.Marshal(request); err != nil {
		return &Error{Code: ErrInvalid.Code, Detail: err.Error()}
	}
	began := time.Now()
	_, err := c.retry(ctx, reads, func(ctx context.Context) (*pb.StreamAnswer, *Error) {
		return nil, c.invoke(ctx, c.unaryNode.Load(), method, request, answer, work, began)
	})
	return err
}

// invoke makes one try at a unary call, whose first try was at began.
func (c *Client) invoke(ctx context.Context, node int32, method string, request, answer proto.Message, work time.Duration, began time.Time) *Error {
	if c.life.Err() != nil {
		return ErrClosed
	}
	if ctx.Err() != nil {
		return errUnsent
	}
	// Each try gets longer than the last, so that a slow answer gets through in the end.
	silence := c.config.SilenceTimeout + time.Since(began)
	ctx, cancel := context.WithTimeout(c.withHeaders(ctx), work+silence)
	defer cancel()
	channel := c.channels.borrow(node)
	defer c.channels.giveBack(channel)
	if work == unbounded {
		go probe(ctx, channel.ClientConn, silence, cancel)
	}
	var headers, trailers metadata.MD
	err := channel.Invoke(ctx, method, request, answer, grpc.Header(&headers), grpc.Trailer(&trailers))
	if err == nil {
		return c.keepToHistory(headers)
	}
	problem := fromStatus(err, trailers)
	if problem.isTransient() {
		c.leaveUnaryNode(node)
	}
	return problem
}

func (c *Client) leaveUnaryNode(node int32) {
	c.channels.replace(node)
	c.unaryNode.CompareAndSwap(node, c.next(node))
}

// probe asks a node for small reads until ctx ends, and hangs up after a silence with no useful answer.
// The read is one that a tenant may make too, and that a node cannot answer while it is cut off.
func probe(ctx context.Context, node *grpc.ClientConn, silence time.Duration, hangUp func()) {
	watchdog := time.AfterFunc(silence, hangUp)
	defer watchdog.Stop()
	for {
		pause := time.NewTimer(silence / probes)
		select {
		case <-ctx.Done():
			pause.Stop()
			return
		case <-pause.C:
		}
		var trailers metadata.MD
		_, err := pb.NewLedgerClient(node).GetPeriods(ctx, &pb.GetPeriodsRequest{}, grpc.Trailer(&trailers))
		if err == nil || !fromStatus(err, trailers).isTransient() {
			watchdog.Reset(silence)
		}
	}
}

func (c *Client) next(node int32) int32 { return (node + 1) % int32(len(c.config.Addresses)) }
