// What only Go can get wrong, and needs no cluster. The shared scenarios are in ../tests.
package tallydb_test

import (
	"context"
	"errors"
	"net"
	"reflect"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tallydb.example/tallydb"
	"tallydb.example/tallydb/internal/pb"
)

func connectToNobody(t *testing.T) *tallydb.Client {
	client, err := tallydb.Connect(tallydb.Config{Addresses: []string{"127.0.0.1:1"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// connectTo starts a stand-in for a node, which has one service.
func connectTo(t *testing.T, config tallydb.Config, service *grpc.ServiceDesc, node any) *tallydb.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	server.RegisterService(service, node)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	config.Addresses = []string{listener.Addr().String()}
	client, err := tallydb.Connect(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func TestAStringThatIsNotUTF8IsInvalid(t *testing.T) {
	_, err := connectToNobody(t).Transfer(context.Background(), tallydb.Transfer{ID: "\xff"})
	if !errors.Is(err, tallydb.ErrInvalid) {
		t.Fatal(err)
	}
}

func TestAPrefixThatIsNotUTF8IsInvalid(t *testing.T) {
	_, err := connectToNobody(t).QueryAudit(context.Background(), tallydb.AuditQuery{Prefix: "\xff"})
	if !errors.Is(err, tallydb.ErrInvalid) {
		t.Fatal(err)
	}
}

func TestAnEmptyDayIsNotToday(t *testing.T) {
	_, err := connectToNobody(t).BalancesThrough(context.Background(), []uint64{1}, "", tallydb.Now)
	if !errors.Is(err, tallydb.ErrInvalid) {
		t.Fatal(err)
	}
}

func TestAccountZeroIsSentOnlyIfItIsMeant(t *testing.T) {
	for isMeant, wanted := range map[bool]error{false: tallydb.ErrInvalid, true: tallydb.ErrUnavailable} {
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		legs := []tallydb.Leg{{Account: 1, Amount: -5}, {AccountZero: isMeant, Amount: 5}}
		_, err := connectToNobody(t).Transfer(ctx, tallydb.Transfer{ID: "a", Legs: legs})
		cancel()
		if !errors.Is(err, wanted) {
			t.Fatal(isMeant, err)
		}
	}
}

func TestAnErrorAlsoMatchesThatOfItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	_, err := connectToNobody(t).Transfer(ctx, tallydb.Transfer{ID: tallydb.NewID()})
	if !errors.Is(err, tallydb.ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
}

// slowNode answers every request with an empty statement, which it says that it cut short long ago.
type slowNode struct {
	pb.UnimplementedLedgerStreamServer
}

func (slowNode) Exchange(stream pb.LedgerStream_ExchangeServer) error {
	through := uint64(1)
	err := stream.SendHeader(metadata.Pairs("tallydb-history", "books@1"))
	for err == nil {
		var requests *pb.StreamRequests
		if requests, err = stream.Recv(); err != nil {
			break
		}
		answers := &pb.StreamAnswers{}
		for _, request := range requests.Requests {
			page := &pb.StreamAnswer_Statement{Statement: &pb.Statement{Through: &through, Currency: "USD"}}
			answers.Answers = append(answers.Answers, &pb.StreamAnswer{Tag: request.Tag, Reply: page})
		}
		err = stream.Send(answers)
	}
	return err
}

func TestAPeriodThatHasEndedIsNotCutShortBySlowClocks(t *testing.T) {
	client := connectTo(t, tallydb.Config{}, &pb.LedgerStream_ServiceDesc, slowNode{})
	read := func(through time.Time) error {
		statement := client.Statement(tallydb.StatementQuery{Account: 1, Through: through})
		statement.Next(context.Background())
		return statement.Err()
	}
	if err := read(time.Now().Add(time.Hour)); err != nil {
		t.Fatal(err)
	}
	if err := read(time.Now().Add(-time.Minute)); !errors.Is(err, tallydb.ErrClockUncertain) {
		t.Fatal(err)
	}
}

// idleNode answers each poll of the feed at once, and keeps the first.
type idleNode struct {
	pb.UnimplementedChangesServer
	polls chan poll
}

type poll struct {
	wait    time.Duration
	headers metadata.MD
}

func (n idleNode) ListChanges(ctx context.Context, request *pb.ListChangesRequest) (*pb.ChangePage, error) {
	_ = grpc.SetHeader(ctx, metadata.Pairs("tallydb-history", "books@1"))
	headers, _ := metadata.FromIncomingContext(ctx)
	select {
	case n.polls <- poll{time.Duration(request.GetWaitMs()) * time.Millisecond, headers}:
	default:
	}
	return &pb.ChangePage{Through: 1, Cursor: "c"}, nil
}

// firstPoll is the first poll that a node gets. Each has only timeout, if that is not zero, so a busy
// machine may need several.
func firstPoll(t *testing.T, ctx context.Context, config tallydb.Config, timeout time.Duration) poll {
	node := idleNode{polls: make(chan poll, 1)}
	feed := connectTo(t, config, &pb.Changes_ServiceDesc, node).Changes(tallydb.FeedQuery{})
	for len(node.polls) == 0 {
		ctx, cancel := ctx, func() {}
		if timeout != 0 {
			ctx, cancel = context.WithTimeout(ctx, timeout)
		}
		if !feed.Next(ctx) && !errors.Is(feed.Err(), tallydb.ErrUnavailable) {
			t.Fatal(feed.Err())
		}
		cancel()
	}
	return <-node.polls
}

func TestAPollWaitsForAtMostHalfOfItsTime(t *testing.T) {
	ctx := context.Background()
	if wait := firstPoll(t, ctx, tallydb.Config{}, 0).wait; wait != time.Second {
		t.Error("by default:", wait)
	}
	if wait := firstPoll(t, ctx, tallydb.Config{Timeout: time.Second}, 0).wait; wait != time.Second/2 {
		t.Error("with a short timeout:", wait)
	}
	if wait := firstPoll(t, ctx, tallydb.Config{}, time.Second).wait; wait > time.Second/2 {
		t.Error("with a near deadline:", wait)
	}
}

func TestTheHeadersOfACallersContextAreNotSent(t *testing.T) {
	ctx := metadata.AppendToOutgoingContext(context.Background(), "authorization", "for another service", "tallydb-history", "other")
	headers := firstPoll(t, ctx, tallydb.Config{History: "own"}, 0).headers
	if len(headers.Get("authorization")) > 0 || !reflect.DeepEqual(headers.Get("tallydb-history"), []string{"own"}) {
		t.Fatal(headers)
	}
}
