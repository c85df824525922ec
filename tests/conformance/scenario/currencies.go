package scenario

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"net/http"
	"sync"
	"sync/atomic"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

// This file has transfers in several currencies. The load's audits want the total of each to be zero.

var currencies = []string{"EUR", "JPY", "USDC"}

const branches = 4 // ranges, each with an account in every currency

func foreignAccount(branch, currency int) uint64 { return remote + uint64(100*branch+currency) }

type foreignLeg struct {
	api.Leg
	Currency string `json:"currency"`
}

// An exchange is a transfer with the answer that it must get, and the one that it got.
type exchange struct {
	ID      string       `json:"id"`
	Legs    []foreignLeg `json:"legs"`
	wanted  int
	status  int
	receipt api.Receipt
}

func withCurrencies(r *run) {
	plain(5)(r)
	for branch := 0; branch < branches; branch++ {
		r.splitAt(foreignAccount(branch, 0))
		for i, currency := range currencies {
			r.post("/v1/accounts", body{"id": foreignAccount(branch, i), "currency": currency, "allow_negative": true})
		}
	}
	r.load.CountStrangers()
}

// newExchange moves two currencies between two ranges. Some sum to zero only across currencies, or name the wrong one.
func newExchange(random *rand.Rand, id string) exchange {
	sides, pair := random.Perm(branches), random.Perm(len(currencies))
	leg := func(side, currency int, amount int64) foreignLeg {
		return foreignLeg{api.Leg{Account: foreignAccount(sides[side], pair[currency]), Amount: amount}, currencies[pair[currency]]}
	}
	sold, bought := 1+random.Int63n(1000), 1+random.Int63n(1000)
	e := exchange{ID: id, Legs: []foreignLeg{leg(0, 0, -sold), leg(1, 0, sold), leg(1, 1, -bought), leg(0, 1, bought)}, wanted: http.StatusOK}
	switch random.Intn(8) {
	case 0:
		e.Legs[1].Amount++
		e.Legs[2].Amount--
		e.wanted = http.StatusBadRequest
	case 1:
		e.Legs[3].Account = foreignAccount(sides[0], pair[2])
		e.wanted = http.StatusUnprocessableEntity
	}
	return e
}

// amidFaults has eight clients act again and again. Meanwhile the leaders of four accounts are killed, paused, emptied,
// and killed with every other node, in that order.
func (r *run) amidFaults(accounts []uint64, act func(*rand.Rand)) {
	var (
		failures history.Log[error]
		over     atomic.Bool
		clients  sync.WaitGroup
	)
	for i := 0; i < 8; i++ {
		clients.Add(1)
		go func(random *rand.Rand) {
			defer clients.Done()
			failures.Add(lab.Catch(func() {
				for !over.Load() {
					act(random)
				}
			}))
		}(rand.New(rand.NewSource(r.Int63())))
	}
	failures.Add(lab.Catch(func() {
		for i, upset := range []func(*run, int){killOne, pauseOne, emptyOne, func(r *run, _ int) { killAll(r) }} {
			r.sleep(1000, 2000)
			upset(r, r.rangeOf(accounts[i]).Leader)
			r.lab.AwaitReady()
		}
	}))
	over.Store(true)
	clients.Wait()
	for _, err := range failures.Ops() {
		lab.Must(err)
	}
}

// exchangeThroughFaults trades and reads, while the leaders of those accounts fail.
func exchangeThroughFaults(r *run) {
	var (
		exchanges history.Log[exchange]
		snapshots history.Log[api.Snapshot]
		accounts  []uint64
	)
	for i := 0; i < branches*len(currencies); i++ {
		accounts = append(accounts, foreignAccount(i%branches, i/branches))
	}
	leaders := []uint64{foreignAccount(0, 0), foreignAccount(1, 0), foreignAccount(2, 0), foreignAccount(3, 0)}
	r.amidFaults(leaders, func(random *rand.Rand) {
		anyAddress := func() api.Node { return r.lab.Node(1 + random.Intn(len(r.lab.Nodes()))).HTTP }
		e := newExchange(random, fmt.Sprint(random.Int63()))
		reply := settleAt(anyAddress, "/v1/transfers", e)
		if e.status = reply.Status; e.status != http.StatusBadRequest {
			lab.Must(json.Unmarshal(reply.Body, &e.receipt))
		}
		exchanges.Add(e)
		var snapshot api.Snapshot
		if anyAddress().Post("/v1/balances", body{"accounts": accounts}).Into(&snapshot) == nil {
			snapshots.Add(snapshot)
		}
	})
	var last api.Snapshot
	lab.Must(r.settle("/v1/balances", body{"accounts": accounts}).Into(&last))
	snapshots.Add(last)
	fmt.Printf("  %d operations in other currencies\n", len(exchanges.Ops())+len(snapshots.Ops()))
	r.found = append(r.found, judgeExchanges(exchanges.Ops(), snapshots.Ops())...)
}

func judgeExchanges(exchanges []exchange, snapshots []api.Snapshot) (found check.Violations) {
	answers := map[int]bool{}
	for _, e := range exchanges {
		answers[e.status] = true
		if e.status != e.wanted || e.status == http.StatusUnprocessableEntity && e.receipt.Reason != "currency_mismatch" {
			found.Add(check.Decisions, "%v should get %d, and got %d %+v", history.JSON(e), e.wanted, e.status, e.receipt)
		}
	}
	if len(answers) < 3 {
		found.Add(check.Exercised, "transfers in other currencies got only %v", answers)
	}
	for _, snapshot := range snapshots {
		want := map[uint64]int64{}
		for _, e := range exchanges {
			for _, leg := range e.Legs {
				if e.receipt.Committed() && e.receipt.Timestamp <= snapshot.Timestamp {
					want[leg.Account] += leg.Amount
				}
			}
		}
		for _, got := range snapshot.Balances {
			if got.Balance == nil || *got.Balance != want[got.Account] {
				found.Add(check.Snapshots, "account %d should have %d: %s", got.Account, want[got.Account], history.JSON(snapshot))
			}
		}
	}
	return found
}
