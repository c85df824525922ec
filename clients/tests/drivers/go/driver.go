// Runs the scenarios' calls through the Go library. ../../README.md describes a driver.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tallydb.example/tallydb"
)

// A moment is a timestamp or an RFC 3339 time.
type moment struct{ time.Time }

func (m *moment) UnmarshalJSON(text []byte) error {
	if timestamp, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		m.Time = time.Unix(0, timestamp)
		return nil
	}
	return m.Time.UnmarshalJSON(text)
}

type request struct {
	Tag                                              int
	Call, CA, Token, Currency, ID, Hold, Reference   string
	History                                          string
	Addresses                                        []string
	TimeoutMs, SilenceTimeoutMs, LifetimeMs, Seconds time.Duration
	StalenessMs                                      time.Duration
	Account, Payer                                   uint64
	FirstAccount, LastAccount                        *uint64
	Accounts                                         []uint64
	TLS, AllowNegative, OldestFirst, Details         bool
	Final                                            *bool
	At, After, Since, Through                        moment
	Transfer                                         tallydb.Transfer
	Transfers                                        []tallydb.Transfer
	Legs                                             []tallydb.Leg
	Pairs                                            [][2]uint64
	Name, Prefix, Label, Metadata, Cursor            string
	Day, AfterDay, EffectiveDay                      tallydb.Day
	Depth                                            uint32
	CreditLimit                                      int64
	Limits                                           tallydb.Limits
	SweepTo                                          *uint64
	Over, Force, Digest                              bool
	EffectiveAt                                      time.Time
	UntilID                                          string
}

type statementPage struct {
	tallydb.Period
	Entries []tallydb.Entry
}

var current atomic.Pointer[tallydb.Client]

func connect(r request) error {
	config := tallydb.Config{Addresses: r.Addresses, Token: r.Token, History: r.History, SilenceTimeout: r.SilenceTimeoutMs * time.Millisecond}
	if r.TLS {
		config.TLS = &tls.Config{}
	}
	if pem, err := os.ReadFile(r.CA); err == nil {
		config.TLS.RootCAs = x509.NewCertPool()
		config.TLS.RootCAs.AppendCertsFromPEM(pem)
	}
	client, err := tallydb.Connect(config)
	current.Store(client)
	return err
}

func run(r request) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), r.TimeoutMs*time.Millisecond)
	defer cancel()
	client := current.Load()
	account := tallydb.NewAccount{ID: r.Account, Currency: r.Currency, AllowNegative: r.AllowNegative}
	account.CreditLimit, account.Metadata = r.CreditLimit, r.Metadata
	switch r.Call {
	case "connect":
		return nil, connect(r)
	case "close":
		client.Close()
		return nil, nil
	case "history":
		return client.History(), nil
	case "address":
		return client.Address(), nil
	case "newId":
		return tallydb.NewID(), nil
	case "openAccount":
		return nil, client.OpenAccount(ctx, account)
	case "openNamedAccount":
		return client.OpenNamedAccount(ctx, r.Name, account)
	case "account":
		if r.Day == "" && !r.Details {
			return client.Account(ctx, r.Account, r.At.Time)
		}
		return client.QueryAccount(ctx, tallydb.AccountQuery{ID: r.Account, At: r.At.Time, EffectiveThrough: r.Day, Details: r.Details})
	case "findAccount":
		return client.FindAccount(ctx, r.Name, r.At.Time)
	case "accounts":
		return collect(ctx, client.Accounts(r.Prefix))
	case "freezeAccount":
		return client.FreezeAccount(ctx, r.Account, r.ID)
	case "unfreezeAccount":
		return client.UnfreezeAccount(ctx, r.Account, r.ID)
	case "closeAccount":
		return client.CloseAccount(ctx, r.Account, r.ID, r.SweepTo)
	case "setCreditLimit":
		return client.SetCreditLimit(ctx, r.Account, r.ID, r.CreditLimit)
	case "setLimits":
		return client.SetLimits(ctx, r.Account, r.ID, r.Limits)
	case "setMetadata":
		return client.SetMetadata(ctx, r.Account, r.ID, r.Metadata)
	case "closePeriod":
		return client.ClosePeriod(ctx, r.ID, r.Day)
	case "balances":
		if r.Day != "" {
			return client.BalancesThrough(ctx, r.Accounts, r.Day, r.At.Time)
		}
		if r.StalenessMs != 0 {
			return client.BalancesWithin(ctx, r.Accounts, r.StalenessMs*time.Millisecond)
		}
		return client.Balances(ctx, r.Accounts, r.At.Time)
	case "statement", "statementPages":
		query := tallydb.StatementQuery{Account: r.Account, After: r.After.Time, Through: r.Through.Time, EffectiveAfter: r.AfterDay}
		query.OldestFirst, query.Details, query.EffectiveThrough = r.OldestFirst, r.Details, r.Day
		entries, statement := []tallydb.Entry{}, client.Statement(query)
		for statement.Next(ctx) {
			entries = append(entries, statement.Entry())
		}
		if r.Call == "statementPages" {
			return []statementPage{{statement.Period(), entries}}, statement.Err()
		}
		return entries, statement.Err()
	case "changes":
		return follow(ctx, client, r)
	case "audit":
		if r.Prefix != "" || r.Day != "" || r.Digest || r.Depth != 0 {
			return client.QueryAudit(ctx, tallydb.AuditQuery{At: r.At.Time, Prefix: r.Prefix, EffectiveThrough: r.Day, Digest: r.Digest, GroupByDepth: r.Depth})
		}
		return client.Audit(ctx, r.At.Time)
	case "transfer":
		return client.Transfer(ctx, r.Transfer)
	case "transferMany":
		return transferMany(ctx, client, r.Transfers), nil
	case "transferAtomically":
		return client.TransferAtomically(ctx, r.Transfers...)
	case "transferInOrder":
		results, err := client.TransferInOrder(ctx, r.Transfers...)
		outcomes := make([]any, len(results))
		for i, result := range results {
			if outcomes[i] = result.Receipt; result.Err != nil {
				outcomes[i] = result.Err
			}
		}
		return outcomes, err
	case "taggedTransfers":
		return collect(ctx, client.TaggedTransfers(r.Label))
	case "taggedHolds":
		return collect(ctx, client.TaggedHolds(r.Label))
	case "findTransferByReference":
		return client.FindTransferByReference(ctx, r.Reference)
	case "findHoldByReference":
		return client.FindHoldByReference(ctx, r.Reference)
	case "findTransfer":
		return client.FindTransfer(ctx, r.Payer, r.ID)
	case "placeHold":
		return client.PlaceHold(ctx, r.Transfer, r.LifetimeMs*time.Millisecond)
	case "adjustHold":
		lifetime := r.LifetimeMs * time.Millisecond
		return client.AdjustHold(ctx, tallydb.Adjustment{Payer: r.Payer, Hold: r.Hold, ID: r.ID, Legs: r.Legs, Lifetime: lifetime})
	case "captureHold":
		notFinal := r.Final != nil && !*r.Final
		capture := tallydb.Capture{Payer: r.Payer, Hold: r.Hold, ID: r.ID, Legs: r.Legs, NotFinal: notFinal}
		capture.Over, capture.Force, capture.Metadata, capture.EffectiveAt = r.Over, r.Force, r.Metadata, r.EffectiveAt
		capture.EffectiveDay = r.EffectiveDay
		return client.CaptureHold(ctx, capture)
	case "voidHold":
		return client.VoidHold(ctx, r.Payer, r.Hold)
	case "findHold":
		return client.FindHold(ctx, r.Payer, r.Hold)
	case "holds":
		return client.Holds(ctx, r.Account)
	case "keepPaying":
		return keepPaying(ctx, client, r), nil
	}
	panic("no such call: " + r.Call)
}

func collect[T any](ctx context.Context, list *tallydb.List[T]) ([]T, error) {
	all := []T{}
	for list.Next(ctx) {
		all = append(all, list.Item())
	}
	return all, list.Err()
}

func follow(ctx context.Context, client *tallydb.Client, r request) (all tallydb.ChangePage, err error) {
	feed := client.Changes(tallydb.FeedQuery{Cursor: r.Cursor, Since: r.Since.Time, FirstAccount: r.FirstAccount, LastAccount: r.LastAccount})
	for isDone := false; !isDone && feed.Next(ctx); {
		all = tallydb.ChangePage{Changes: append(all.Changes, feed.Page().Changes...), Through: feed.Page().Through, Cursor: feed.Page().Cursor}
		for _, change := range feed.Page().Changes {
			isDone = isDone || change.ID == r.UntilID
		}
	}
	return all, feed.Err()
}

func transferMany(ctx context.Context, client *tallydb.Client, transfers []tallydb.Transfer) []any {
	outcomes := make([]any, len(transfers))
	var senders sync.WaitGroup
	senders.Add(len(transfers))
	for i := range transfers {
		go func(i int) {
			defer senders.Done()
			var err error
			if outcomes[i], err = client.Transfer(ctx, transfers[i]); err != nil {
				outcomes[i] = err
			}
		}(i)
	}
	senders.Wait()
	return outcomes
}

func keepPaying(ctx context.Context, client *tallydb.Client, r request) int64 {
	end := time.Now().Add(r.Seconds * time.Second)
	var count atomic.Int64
	var payers sync.WaitGroup
	for _, pair := range r.Pairs {
		legs := []tallydb.Leg{{Account: pair[0], Amount: -1}, {Account: pair[1], Amount: 1}}
		payers.Add(1)
		go func() {
			defer payers.Done()
			for ; time.Now().Before(end); count.Add(1) {
				if _, err := client.Transfer(ctx, tallydb.Transfer{ID: tallydb.NewID(), Legs: legs}); err != nil {
					panic(err)
				}
			}
		}()
	}
	payers.Wait()
	return count.Load()
}

func main() {
	var output sync.Mutex
	for input := json.NewDecoder(os.Stdin); input.More(); {
		var r request
		if err := input.Decode(&r); err != nil {
			panic(err)
		}
		go func() {
			result, err := run(r)
			answer := map[string]any{"tag": r.Tag, "result": result}
			if problem := new(tallydb.Error); errors.As(err, &problem) {
				answer["error"] = problem
				if errors.Is(err, tallydb.ErrOutcomeUnknown) && !errors.Is(err, context.DeadlineExceeded) {
					panic("the error does not match that of its context")
				}
			} else if err != nil {
				panic(err)
			}
			output.Lock()
			defer output.Unlock()
			if err := json.NewEncoder(os.Stdout).Encode(answer); err != nil {
				panic(err)
			}
		}()
	}
}
