package scenario

import (
	"fmt"
	"math/rand"
	"net/http"
	"sync/atomic"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/keys"
	"tallydb/conformance/lab"
)

// This file charges one customer through several pools. A pool has a lower number than the customer, so it is the
// payer, and only the customer's account is common to two requests. Each id must charge the customer exactly once.

const (
	pools    = 3
	customer = remote + 100*pools
	shop     = customer + 100
)

func pool(n int) uint64 { return remote + 100*uint64(n) }

func withPools(r *run) {
	plain(5)(r)
	for n := 0; n <= pools+1; n++ {
		r.splitAt(pool(n))
		r.openStrangers(true, pool(n))
	}
	r.load.CountStrangers()
}

// A charge takes a cent each from a pool and from the customer.
type charge struct {
	Form, ID string
	Pool     uint64
	Reply    api.Reply `json:"-"`
}

var chargeForms = []string{"transfer", "hold", "head of a batch", "tail of a batch"}

func (c charge) request() (path string, fields body) {
	fields = body{"id": c.ID, "legs": []api.Leg{{Account: c.Pool, Amount: -1}, {Account: customer, Amount: -1}, {Account: shop, Amount: 2}}}
	fee := payment(c.ID+"-fee", c.Pool, shop, 1, "")
	switch c.Form {
	case "hold":
		fields["expires_in_ms"] = 3_600_000
		return "/v1/holds", fields
	case "head of a batch":
		return "/v1/transfers/batch", body{"mode": "atomic", "transfers": []body{fields, fee}}
	case "tail of a batch":
		return "/v1/transfers/batch", body{"mode": "atomic", "transfers": []body{fee, fields}}
	}
	return "/v1/transfers", fields
}

// anyNodeAtRandom may be called from any goroutine.
func (r *run) anyNodeAtRandom() lab.Node { return r.lab.Node(1 + rand.Intn(len(r.lab.Nodes()))) }

// raceCharges sends one id through every pool at once, and returns what is wrong with the outcome.
func (r *run) raceCharges(random *rand.Rand, id string) (found check.Violations) {
	anyAddress := func() api.Node { return r.anyNodeAtRandom().HTTP }
	done := make(chan charge, pools)
	for n := 0; n < pools; n++ {
		go func(c charge) {
			path, fields := c.request()
			if err := lab.Catch(func() { c.Reply = settleAt(anyAddress, path, fields) }); err != nil {
				c.Reply.Err = err
			}
			done <- c
		}(charge{Form: chargeForms[random.Intn(len(chargeForms))], ID: id, Pool: pool(n)})
	}
	lookUp := func(account uint64, kind string) api.Reply {
		path := fmt.Sprintf("/v1/accounts/%d/%s/%s", account, kind, id)
		return untilFinal(path, func() api.Reply { return anyAddress().Get(path) })
	}
	var winners []charge
	for n := 0; n < pools; n++ {
		c := <-done
		lab.Must(c.Reply.Err)
		kind := "transfers"
		if c.Form == "hold" {
			kind = "holds"
		}
		switch own := lookUp(c.Pool, kind); {
		case c.Reply.OK():
			winners = append(winners, c)
			var first, second api.Record
			if own.Into(&first) != nil || lookUp(customer, kind).Into(&second) != nil || history.JSON(first) != history.JSON(second) {
				found.Add(check.Durable, "%s is %v under its pool, and %+v under the customer", history.JSON(c), own, second)
			}
		case c.Reply.Status != http.StatusConflict:
			found.Add(check.Interface, "%s got %v", history.JSON(c), c.Reply)
		case own.Status != http.StatusNotFound:
			found.Add(check.NoEffect, "%s got a conflict, and its pool has %v", history.JSON(c), own)
		}
	}
	if len(winners) != 1 {
		found.Add(check.Once, "the id %s charged the customer by %s", id, history.JSON(winners))
	}
	return found
}

// chargeThroughFaults races charges while the leaders of those accounts fail.
func chargeThroughFaults(r *run) {
	var (
		found history.Log[check.Violations]
		ids   atomic.Int64
	)
	r.amidFaults([]uint64{customer, pool(0), customer, pool(1)}, func(random *rand.Rand) {
		found.Add(r.raceCharges(random, fmt.Sprint("charge", ids.Add(1))))
	})
	for _, some := range found.Ops() {
		r.found = append(r.found, some...)
	}
	var account struct {
		Available int64 `json:",string"`
	}
	lab.Await("the customer's account", func() error { return r.anyAddress().Get(fmt.Sprint("/v1/accounts/", uint64(customer))).Into(&account) })
	if account.Available != -ids.Load() {
		r.found.Add(check.Once, "%d ids left the customer with %d", ids.Load(), account.Available)
	}
	fmt.Printf("  %d operations under shared ids\n", pools*ids.Load())
}

// pauper has no money, and a lower number than every pool.
const pauper = remote - 1

// raceDecline reads or scans a key, and commits a transfer with two debits that has to be declined, just as another
// client writes that key. A decline must lie below that write, since it uses the id up on the strength of what was read.
func (r *run) raceDecline(random *rand.Rand, id string, declines *atomic.Int64) (found check.Violations) {
	call := func(name string, request, answer any) bool {
		return api.Call(r.anyNodeAtRandom().GRPC, "", name, request).Into(answer) == nil
	}
	key := []byte(id)
	var read, written, decided api.Receipt
	if !call("Keys.Get", keys.Read{Keys: [][]byte{key}}, &read) {
		return nil
	}
	legs := []api.Leg{{Account: pauper, Amount: -1}, {Account: pool(random.Intn(pools)), Amount: -1}, {Account: shop, Amount: 2}}
	commit := keys.Commit{Snapshot: read.Timestamp, Reads: [][]byte{key}, Transfer: &api.Transfer{ID: id, Legs: legs}}
	if random.Intn(2) == 0 {
		commit.Reads, commit.Scans = nil, []keys.Span{{Start: key, End: []byte(id + "\x00")}}
	}
	done := make(chan bool)
	time.AfterFunc(time.Duration(random.Int63n(int64(150*time.Millisecond))), func() {
		done <- call("Keys.Commit", keys.Commit{ID: id, Writes: []keys.Item{{Key: key, Value: key}}}, &written)
	})
	go r.anyNodeAtRandom().HTTP.Get(api.Identity{Payer: legs[1].Account, ID: id}.Path()) // which raises the floor of that id
	isDecided := call("Keys.Commit", commit, &decided)
	if isWritten := <-done; isWritten && isDecided && written.Timestamp <= decided.Timestamp {
		found.Add(check.Serializable, "%s got %+v, though its key was written at %d", history.JSON(commit), decided, written.Timestamp)
	}
	if isDecided {
		declines.Add(1)
	}
	return found
}

func declineThroughFaults(r *run) {
	var (
		found         history.Log[check.Violations]
		ids, declines atomic.Int64
	)
	r.load.Open([]api.Account{{ID: pauper}})
	r.skewAll(20 * time.Millisecond) // so that the second debit's id is often claimed above the refusal
	r.amidFaults([]uint64{pauper, pool(0), pauper, pool(1)}, func(random *rand.Rand) {
		found.Add(r.raceDecline(random, fmt.Sprint("decline", ids.Add(1)), &declines))
	})
	r.command("clock")
	for _, some := range found.Ops() {
		r.found = append(r.found, some...)
	}
	fmt.Printf("  %d operations that race with a write, of which %d were declined\n", ids.Load(), declines.Load())
	if declines.Load() == 0 {
		r.found.Add(check.Exercised, "no transaction was declined")
	}
}
