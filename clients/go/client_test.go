// What only Go can get wrong, and needs no cluster. The shared scenarios are in ../tests.
package tallydb_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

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
	err := stream.SendHeader(nil)
	for err == nil {
		var requests *pb.StreamRequests
		if requests, err = stream.Recv(); err != nil {
			break
		}
		answers := &pb.StreamAnswers{}
		for _, request := range requests.Requests {
			page := &pb.StreamAnswer_Statement{Statement: &pb.Statement{Through: &through}}
			answers.Answers = append(answers.Answers, &pb.StreamAnswer{Tag: request.Tag, Reply: page})
		}
		err = stream.Send(answers)
	}
	return err
}

func TestAPeriodThatHasEndedIsNotCutShortBySlowClocks(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterLedgerStreamServer(server, slowNode{})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	client, err := tallydb.Connect(tallydb.Config{Addresses: []string{listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)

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
