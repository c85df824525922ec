// These tests need a secure lab of three nodes, which `make test-client-go` starts.
package tallydb_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	tallydb "tallydb/clients/go"
)

var ctx = context.Background()

// Each test has accounts of its own, even on a lab that has been used before.
var lastAccount = uint64(time.Now().UnixNano())

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expect(t testing.TB, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func expectError(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func config(role string) tallydb.Config {
	var lab struct {
		Nodes  []struct{ GRPC string }
		CA     string
		Tokens map[string]string
	}
	text := must(os.ReadFile(filepath.Join(os.Getenv("TALLYDB_DIR"), "lab.json")))
	must(0, json.Unmarshal(text, &lab))
	config := tallydb.Config{Token: lab.Tokens[role], Timeout: time.Minute}
	for _, node := range lab.Nodes {
		config.Addresses = append(config.Addresses, node.GRPC)
	}
	if lab.CA != "" {
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		config.TLS.RootCAs.AppendCertsFromPEM(must(os.ReadFile(lab.CA)))
	}
	return config
}

func connect(t testing.TB, config tallydb.Config) *tallydb.Client {
	client := must(tallydb.Connect(config))
	t.Cleanup(client.Close)
	return client
}

// lab runs a command such as "kill" on the node at this address.
func lab(t testing.TB, command, address string) {
	for i, other := range config("admin").Addresses {
		if other == address {
			output, err := exec.Command(os.Getenv("TALLYDB"), "lab", command, fmt.Sprint(i+1)).CombinedOutput()
			if err != nil {
				t.Fatalf("lab %s: %v: %s", command, err, output)
			}
		}
	}
}

func open(client *tallydb.Client, allowNegative bool) uint64 {
	id := atomic.AddUint64(&lastAccount, 1)
	return must(id, client.OpenAccount(ctx, tallydb.NewAccount{ID: id, AllowNegative: allowNegative}))
}

func payment(from, to uint64, amount int64) tallydb.Transfer {
	legs := []tallydb.Leg{{Account: from, Amount: -amount, Currency: "USD"}, {Account: to, Amount: amount, Currency: "USD"}}
	return tallydb.Transfer{ID: tallydb.NewID(), Legs: legs}
}

// together runs work on many goroutines, and returns a function that waits for them.
func together(count int, work func(index int)) (wait func()) {
	var group sync.WaitGroup
	group.Add(count)
	for i := 0; i < count; i++ {
		go func(i int) {
			defer group.Done()
			work(i)
		}(i)
	}
	return group.Wait
}

func TestATransferHappensOnceAndExactly(t *testing.T) {
	client := connect(t, config("admin"))
	bank, alice := open(client, true), open(client, false)
	topUp := payment(bank, alice, math.MaxInt64-1)
	topUp.Metadata = `{"order": 7}`
	receipt := must(client.Transfer(ctx, topUp))
	expect(t, receipt, tallydb.Receipt{Payer: bank, Time: receipt.Time})
	expect(t, must(client.Transfer(ctx, topUp)), receipt)

	found, outcome, err := client.FindTransfer(ctx, bank, topUp.ID)
	expect(t, []any{found, outcome, err}, []any{topUp, receipt, nil})
	expect(t, must(client.Account(ctx, alice, receipt.Time.Add(-time.Nanosecond))).Balance, int64(0))
	balances, at, err := client.Balances(ctx, []uint64{alice, bank, 404}, receipt.Time)
	want := map[uint64]int64{alice: math.MaxInt64 - 1, bank: 1 - math.MaxInt64}
	expect(t, []any{balances, at, err}, []any{want, receipt.Time, nil})
	audit := must(client.Audit(ctx, receipt.Time))
	expect(t, []any{audit.Balanced, audit.Time, audit.Totals["USD"].String()}, []any{true, receipt.Time, "0"})
}

func TestADeclineIsAResultAndAMistakeIsAnError(t *testing.T) {
	client := connect(t, config("admin"))
	alice, bob := open(client, false), open(client, false)
	lunch := payment(alice, bob, 5)
	expect(t, must(client.Transfer(ctx, lunch)).Decline, &tallydb.Decline{Reason: tallydb.InsufficientFunds, Account: alice})

	for _, mistake := range []struct {
		transfer tallydb.Transfer
		want     error
	}{
		{tallydb.Transfer{ID: lunch.ID, Legs: payment(alice, bob, 6).Legs}, tallydb.ErrIDConflict},
		{tallydb.Transfer{ID: "lopsided", Legs: lunch.Legs[:1]}, tallydb.ErrInvalid},
		{tallydb.Transfer{ID: "not UTF-8: \xff", Legs: lunch.Legs}, tallydb.ErrInvalid},
		{tallydb.Transfer{ID: "huge", Legs: lunch.Legs, Metadata: string(make([]byte, 2<<20))}, tallydb.ErrTooLarge},
	} {
		_, err := client.Transfer(ctx, mistake.transfer)
		expectError(t, err, mistake.want)
	}
	_, err := client.Account(ctx, 404, tallydb.Now)
	expectError(t, err, tallydb.ErrNotFound)
	_, err = client.Account(ctx, alice, time.Date(1900, 1, 1, 0, 0, 0, 0, time.UTC))
	expectError(t, err, tallydb.ErrInvalid)
	client.Close()
	_, err = client.Transfer(ctx, lunch)
	expectError(t, err, tallydb.ErrClosed)
}

func TestHolds(t *testing.T) {
	client := connect(t, config("admin"))
	bank, alice := open(client, true), open(client, false)
	must(client.Transfer(ctx, payment(bank, alice, 100)))
	room, car := payment(alice, bank, 60), payment(alice, bank, 30)
	must(client.PlaceHold(ctx, room, time.Hour))
	must(client.PlaceHold(ctx, car, time.Hour))
	expect(t, must(client.Account(ctx, alice, tallydb.Now)).Available, int64(10))
	must(client.CaptureHold(ctx, alice, room.ID, payment(alice, bank, 45).Legs...))
	must(client.VoidHold(ctx, alice, car.ID))
	expect(t, must(client.CaptureHold(ctx, alice, car.ID)).Decline.Reason, tallydb.HoldVoided)
	expect(t, must(client.Account(ctx, alice, tallydb.Now)).Available, int64(55))
}

func TestTokens(t *testing.T) {
	account := tallydb.NewAccount{ID: 1}
	expectError(t, connect(t, config("auditor")).OpenAccount(ctx, account), tallydb.ErrForbidden)
	expectError(t, connect(t, config("nobody")).OpenAccount(ctx, account), tallydb.ErrUnauthenticated)
	_, err := connect(t, config("app")).Audit(ctx, tallydb.Now)
	expectError(t, err, tallydb.ErrForbidden)
}

func TestOnlyAWriteThatWasSentHasAnUnknownOutcome(t *testing.T) {
	client := connect(t, config("admin"))
	transfer := payment(open(client, true), open(client, false), 1)
	briefly := func(client *tallydb.Client) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := client.Transfer(ctx, transfer)
		expectError(t, err, context.DeadlineExceeded)
		return err
	}
	expectError(t, briefly(connect(t, tallydb.Config{Addresses: []string{"127.0.0.1:1"}})), tallydb.ErrUnavailable)

	node := client.Address()
	lab(t, "pause", node)
	defer lab(t, "resume", node)
	expectError(t, briefly(client), tallydb.ErrOutcomeUnknown)
	// The client leaves the silent node by itself.
	must(client.Transfer(ctx, transfer))
	expect(t, must(client.Account(ctx, transfer.Legs[1].Account, tallydb.Now)).Balance, int64(1))
}

func TestEveryTransferHappensOnceThoughItsNodeIsKilledUnderLoad(t *testing.T) {
	client := connect(t, config("admin"))
	bank, shop := open(client, true), open(client, false)
	var receipts sync.Map
	var count, goal atomic.Int64
	goal.Store(math.MaxInt64)
	wait := together(200, func(int) {
		for count.Load() < goal.Load() {
			transfer := payment(bank, shop, 1)
			receipts.Store(transfer.ID, must(client.Transfer(ctx, transfer)).Time)
			// A read sees every commit that was acknowledged before it.
			if least := count.Add(1); must(client.Account(ctx, shop, tallydb.Now)).Balance < least {
				t.Errorf("a read missed some of %d commits", least)
			}
		}
	})
	for count.Load() < 2000 {
		time.Sleep(time.Millisecond)
	}
	node := client.Address()
	lab(t, "kill", node)
	defer lab(t, "start", node)
	goal.Store(count.Load() + 2000)
	wait()

	// The statement has many pages, and lists exactly the receipts.
	balance, statement := count.Load(), client.Statement(shop, time.Time{}, tallydb.Now)
	for ; statement.Next(ctx); balance-- {
		entry := statement.Entry()
		at, _ := receipts.LoadAndDelete(entry.ID)
		expect(t, []any{entry.Time, entry.Balance}, []any{at, balance})
	}
	expect(t, []any{statement.Err(), balance}, []any{nil, int64(0)})
}

// Each of many goroutines pays between two accounts of its own, one transfer after another.
func BenchmarkTransfers(b *testing.B) {
	const goroutines = 2000
	client := connect(b, config("admin"))
	var pairs [goroutines][2]uint64
	together(goroutines, func(i int) { pairs[i] = [2]uint64{open(client, true), open(client, false)} })()
	var started atomic.Int64
	b.ResetTimer()
	start := time.Now()
	together(goroutines, func(i int) {
		for started.Add(1) <= int64(b.N) {
			if must(client.Transfer(ctx, payment(pairs[i][0], pairs[i][1], 1))).Decline != nil {
				b.Error("a transfer was declined")
			}
		}
	})()
	b.ReportMetric(float64(b.N)/time.Since(start).Seconds(), "transfers/s")
}
