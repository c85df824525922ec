package scenario

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
	"tallydb/conformance/routing"
	"tallydb/conformance/tokens"
)

// This file has the faults that clients make, with requests that are all legal.

const (
	paupers     = 150
	bystander   = remote // who shares the paupers' range
	firstPauper = bystander + 1
	firstPayee  = remote + 1000
)

var largestMetadata = strings.Repeat("m", 16_000)

func withPaupers(r *run) {
	r.lab.Up(5)
	r.spreadRanges()
	r.splitAt(bystander)
	r.splitAt(firstPayee)
	r.lease(bystander, 1)
	r.lease(firstPayee, 2)
	ids := []uint64{bystander}
	for i := uint64(0); i < paupers; i++ {
		ids = append(ids, firstPauper+i, firstPayee+i)
	}
	r.openStrangers(false, ids...)
	r.load.CountStrangers()
}

// declinedBatches sends bursts of the largest atomic batches from payers with no money. Their range must serve again.
func declinedBatches(r *run) {
	var answers history.Log[string]
	batch := func(burst, pauper int) string {
		var transfers []body
		for i := 0; i < 32; i++ {
			transfers = append(transfers, payment(fmt.Sprint(burst, "-", i), firstPauper+uint64(pauper), firstPayee+uint64(pauper), 1, largestMetadata))
		}
		return history.JSON(body{"mode": "atomic", "transfers": transfers})
	}
	send := func(node int, batch string) history.Attempt {
		var answer struct{ Results []api.Receipt }
		attempt := r.load.History.Try(node, &answer, func() api.Reply { return r.lab.Node(node).HTTP.Post("/v1/transfers/batch", batch) })
		for _, receipt := range answer.Results {
			answers.Add(receipt.Status)
		}
		return attempt
	}
	for burst := 0; burst < 6; burst++ {
		r.note("burst %d", burst)
		var attempts history.Log[history.Attempt]
		var running sync.WaitGroup
		gate := make(chan struct{})
		for i := 0; i < paupers; i++ {
			running.Add(1)
			go func(node int, batch string) {
				defer running.Done()
				<-gate
				attempts.Add(send(node, batch))
			}(1+i%5, batch(burst, i))
		}
		close(gate)
		running.Wait()
		for _, attempt := range attempts.Ops() {
			r.found.Weigh(attempt, history.JSON(attempt))
		}
		r.balanceOf(bystander)
	}
	load.Each(r.lab, []string{batch(0, 0), batch(0, paupers-1)}, send)
	for _, status := range answers.Ops() {
		if status != "declined" {
			r.found.Add(check.Decisions, "a transfer from a payer with no money was %q", status)
		}
	}
}

const (
	buyer, seller = remote, remote + 1
	price         = 1_000_000
)

// withSale founds a secure cluster in which node 1 leads two sales, and some things that make large answers.
func withSale(r *run) {
	plain(5, "--secure", "--", "--token-grace", grace)(r)
	r.splitAt(buyer)
	r.openStrangers(true, buyer)
	r.openStrangers(false, seller)
	r.post("/v1/transfers", payment("first", buyer, seller, price, largestMetadata))
	r.post("/v1/transfers", payment("second", buyer, seller, price, largestMetadata))
	r.post(fmt.Sprintf("/v1/accounts/%d/metadata", buyer), body{"id": "largest", "metadata": largestMetadata})
	r.load.CountStrangers()
}

func (r *run) session(token string) routing.Session {
	r.lease(buyer, 1)
	session, err := routing.Open(r.lab.Node(1).GRPC, token, r.lab.MessageFormat())
	lab.Must(err)
	return session
}

func (r *run) balanceOf(account uint64) int64 {
	var balance api.Balance
	lab.Await("a balance", func() error { return r.anyAddress().Get(fmt.Sprint("/v1/accounts/", account)).Into(&balance) })
	return *balance.Balance
}

// refundAfterRevocation queues a refund behind answers that it does not read, until its token has long been revoked.
func refundAfterRevocation(r *run) {
	var stolen struct{ Token string }
	lab.Must(r.lab.Node(1).HTTP.Post("/v1/admin/tokens", body{"name": "stolen", "role": "app"}).Into(&stolen))
	control := r.session(stolen.Token)
	defer control.Close()
	control.Send(routing.Refund("early", seller, buyer, price, "first"))
	if control.Read(1, api.Deadline); r.balanceOf(seller) != price {
		r.found.Add(check.Exercised, "the refund of a client that reads was not made")
	}

	session := r.session(stolen.Token)
	defer session.Close()
	calls := append(routing.Times(500, routing.ReadMetadata(buyer)), routing.Refund("late", seller, buyer, price, "second"))
	session.Send(calls...)
	session.Finish()
	r.sleep(2000, 2000)
	r.admin("tokens/revoke", func() body { return body{"name": "stolen"} })
	time.Sleep(grace + tokens.Soon)
	before := r.balanceOf(seller)
	session.Read(len(calls), 5*time.Second)
	if after := r.balanceOf(seller); after != before {
		r.found.Add(check.Tokens, "over %v after its revocation, a token took a balance from %d to %d", grace, before, after)
	}
}

// unreadAnswers has an auditor ask for 1.6 GB, one call after another, and read none of it.
func unreadAnswers(r *run) {
	node, key := r.lab.Node(1), []byte("large")
	lab.Await("a large value", func() error {
		write := body{"id": "large", "writes": []body{{"key": key, "value": make([]byte, 65_000)}}}
		return api.Call(node.GRPC, r.lab.Token("app"), "Keys.Commit", write).Into(new(any))
	})
	keys := make([][]byte, 256)
	for i := range keys {
		keys[i] = key
	}
	before, conn := node.ResidentMiB(), api.DialSlowly(node.GRPC)
	defer conn.Close()
	for i := 0; i < 100; i++ {
		if stream, err := api.OpenStreamOn(conn, r.lab.Token("auditor"), "Keys.Get"); err == nil { // It may be refused.
			r.note("get: %v", stream.Send(body{"keys": keys}))
		}
		r.sleep(100, 100)
	}
	r.sleep(5000, 5000)
	if after := node.ResidentMiB(); after > before+1024 {
		r.found.Add(check.Bounded, "unread answers took node 1 from %d to %d MiB, though it is to aim for 512", before, after)
	}
	r.load.AwaitProgress(1)
}

// slowSession stops reading for a moment, while several calls wait for room. The session must go on, or be ended.
func slowSession(r *run) {
	session := r.session(r.lab.Token("auditor"))
	defer session.Close()
	calls := append(routing.Times(400, routing.Find(buyer, "first")), routing.Times(50, routing.Backup())...)
	session.Send(calls...)
	r.sleep(1000, 1000)
	session.Send(routing.Ping())
	r.sleep(500, 500)
	got, err := session.Read(len(calls)+1, api.Deadline)
	if got == 0 {
		r.found.Add(check.Exercised, "the session answered nothing: %v", err)
	}
	if err == nil {
		session.Send(routing.Ping())
		_, err = session.Read(1, api.Deadline)
	}
	if errors.Is(err, routing.ErrSilent) {
		r.found.Add(check.Deadlines, "a session whose client paused is open but silent, after %d of %d replies", got, len(calls)+1)
	}
}

// statementOnSlowClocks reads a period that has truly ended, though every clock says that it has not. It may be refused.
func statementOnSlowClocks(r *run) {
	var now api.Interval
	lab.Must(r.lab.Node(1).HTTP.Get("/v1/clock").Into(&now))
	since := time.Now()
	defer r.load.ClocksLie(r.everyNode()...)()
	r.command("clock", skewFlag(-5*time.Second))
	r.sleep(6000, 6000)
	r.load.AwaitProgress(1)
	type page struct {
		Entries []api.Entry
		Through int64 `json:"through,string"` // if it says how far it reaches
	}
	read := func(into *page) error {
		return r.lab.Node(1).HTTP.Get(fmt.Sprintf("/v1/accounts/%d/entries?limit=1&through=%d", load.Merchant, into.Through)).Into(into)
	}
	first := page{Through: now.Earliest + int64(time.Since(since))}
	err := read(&first)
	r.sleep(2000, 2000)
	r.command("clock")
	r.lab.AwaitReady()
	if again := (page{Through: first.Through}); err == nil {
		lab.Await("the statement", func() error { return read(&again) })
		if history.JSON(again) != history.JSON(first) {
			r.found.Add(check.Statements, "a period ended with %+v, and later with %+v", first, again)
		}
	}
}
