// Tops a wallet up, pays from it exactly once though an answer is lost, and audits the books.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/pay/generated/tallydb"
)

// connect returns a client, and a context that carries the token if there is one.
func connect() (tallydb.LedgerClient, context.Context) {
	ctx, transport := context.Background(), insecure.NewCredentials()
	if ca := os.Getenv("TALLYDB_CA"); ca != "" {
		transport = must(credentials.NewClientTLSFromFile(ca, ""))
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+os.Getenv("TALLYDB_TOKEN"))
	}
	conn := must(grpc.NewClient(os.Getenv("TALLYDB_ADDRESS"), grpc.WithTransportCredentials(transport)))
	return tallydb.NewLedgerClient(conn), ctx
}

// retry sends the same request until it is answered. Every call is safe to repeat unchanged.
func retry[Q, A any](ctx context.Context, call func(context.Context, Q, ...grpc.CallOption) (A, error), request Q) (A, error) {
	for attempt := 1; ; attempt++ {
		limited, cancel := context.WithTimeout(ctx, 10*time.Second)
		answer, err := call(limited, request)
		cancel()
		code := status.Code(err)
		passing := code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.ResourceExhausted
		if !passing || attempt == 10 {
			return answer, err
		}
		time.Sleep(time.Duration(rand.Intn(200*attempt)) * time.Millisecond)
	}
}

func transfer(id string, payer, payee uint64, cents int64) *tallydb.Transfer {
	legs := []*tallydb.Leg{{Account: payer, Amount: -cents}, {Account: payee, Amount: cents}}
	return &tallydb.Transfer{Id: id, Legs: legs}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ledger, ctx := connect()
	ids := rand.New(rand.NewSource(time.Now().UnixNano()))
	bank, alice, shop := ids.Uint64(), ids.Uint64(), ids.Uint64()
	for _, id := range []uint64{bank, alice, shop} {
		must(retry(ctx, ledger.OpenAccount, &tallydb.NewAccount{Id: id, AllowNegative: proto.Bool(id == bank)}))
	}
	fmt.Println("top-up:", must(retry(ctx, ledger.CreateTransfer, transfer("top-up-1", bank, alice, 10_000))).Status)

	// Give up before the answer can come. The money may or may not have moved.
	payment := transfer("order-1", alice, shop, 2_500)
	impatient, cancel := context.WithTimeout(ctx, 5*time.Millisecond)
	defer cancel()
	if _, err := ledger.CreateTransfer(impatient, payment); err != nil {
		fmt.Println("payment: no answer")
	}

	// The id makes it the same payment, so this either commits it or returns its first outcome.
	receipt := must(retry(ctx, ledger.CreateTransfer, payment))
	fmt.Println("payment, sent again:", receipt.Status)
	fmt.Println("balance:", must(retry(ctx, ledger.GetAccount, &tallydb.GetAccountRequest{Id: alice})).Balance)

	audit := must(retry(ctx, ledger.RunAudit, &tallydb.AuditRequest{At: &receipt.Timestamp}))
	fmt.Println("sum of all USD at the payment:", audit.Totals["USD"])
}
