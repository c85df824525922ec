package scenario

import (
	"errors"
	"fmt"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

type body = map[string]any

func (r *run) anyAddress() api.Node { return r.lab.Node(r.anyNode()).HTTP }

func (r *run) rangeOf(account uint64) (found api.Range) {
	lab.Await(fmt.Sprint("the range of account ", account), func() (err error) {
		if found, err = r.anyAddress().RangeOf(account); err == nil && found.Leader == 0 {
			return errors.New("it has no leader")
		}
		return err
	})
	return found
}

func (r *run) ranges(via int) (all []api.Range) {
	lab.Await("the list of ranges", func() (err error) {
		all, err = r.lab.Node(via).HTTP.Ranges("")
		return err
	})
	return all
}

// watched has the lists of ranges recorded from now on.
func watched(inner fault) fault {
	return func(r *run) {
		if !r.watching {
			r.watching = true
			r.load.WatchRanges()
		}
		inner(r)
	}
}

// admin repeats an order, made up afresh each time, until it is carried out.
func (r *run) admin(verb string, order func() body) {
	id := fmt.Sprint(time.Now().UnixNano())
	lab.Await(verb, func() error {
		sent := order()
		if verb == "decommission" || verb == "recommission" {
			sent["id"] = id
		}
		reply := r.anyAddress().Post("/v1/admin/"+verb, sent)
		r.note("%s %v: %v", verb, sent, reply)
		return reply.Into(new(any))
	})
}

// spreadRanges gives each band of accounts a range, and a leader of its own.
func (r *run) spreadRanges() {
	for band := 1; band < load.Bands; band++ {
		r.splitAt(r.load.Base + uint64(band*load.BandWidth))
	}
	for band := 0; band < load.Bands; band++ {
		r.leaseToVoter(r.load.Base+uint64(band*load.BandWidth), band)
	}
}

// leaseToVoter has the nth voter of an account's range lead it. Each try looks for that voter anew, since placement moves replicas.
func (r *run) leaseToVoter(account uint64, nth int) {
	r.admin("lease", func() body {
		held := r.rangeOf(account)
		return body{"range": held.ID, "to": held.Replicas[nth%len(held.Replicas)]}
	})
}

func (r *run) splitAt(account uint64) {
	r.admin("split", func() body { return body{"account": account} })
	r.splits.Add(account)
	r.checkSplit(account)
}

// trySplit asks once, from any goroutine. The split may fail, but if it is acknowledged it has to last.
func (r *run) trySplit(via api.Node, account uint64) api.Reply {
	reply := via.Post("/v1/admin/split", body{"account": account})
	if reply.OK() {
		r.splits.Add(account)
	}
	return reply
}

func (r *run) checkSplit(account uint64) {
	if held := r.rangeOf(account); held.Start == nil || *held.Start != account {
		r.found.Add(check.Interface, "after a split at %d, its range %d starts elsewhere", account, held.ID)
	}
}

func split(r *run) {
	for i := 0; i < 3; i++ {
		r.splitAt(r.anyAccount())
	}
}

// orderedRange is the range that an order named, which had the account. Placement may have split the account off since.
func (r *run) orderedRange(order body, account uint64) api.Range {
	held := r.rangeOf(account)
	if held.ID == order["range"] {
		return held
	}
	lab.Await("the range that was ordered", func() error {
		all, err := r.anyAddress().Ranges("")
		for _, other := range all {
			if other.ID == order["range"] {
				if held = other; held.Leader == 0 {
					return errors.New("it has no leader")
				}
			}
		}
		return err
	})
	return held
}

func handOver(r *run) {
	for i := 0; i < 5; i++ {
		account, to, order := r.anyAccount(), 0, body{}
		r.admin("lease", func() body {
			held := r.rangeOf(account)
			to = held.Replicas[r.Intn(len(held.Replicas))]
			order = body{"range": held.ID, "to": to}
			return order
		})
		if held := r.orderedRange(order, account); held.Leader != to {
			r.found.Add(check.Interface, "range %d was handed to %d, but %d leads it", held.ID, to, held.Leader)
		}
	}
}

// moveOrder picks a replica to move within its zone.
func (r *run) moveOrder(account uint64) body { return r.moveOf(r.rangeOf(account)) }

func (r *run) moveOf(held api.Range) body {
	for _, i := range r.Perm(len(r.lab.Nodes())) {
		to := r.lab.Nodes()[i]
		for _, from := range held.Replicas {
			if r.lab.Node(from).Zone == to.Zone && !contains(held.Replicas, to.ID) {
				return body{"range": held.ID, "from": from, "to": to.ID}
			}
		}
	}
	lab.Fail("range %d, on %v, has nowhere to move", held.ID, held.Replicas)
	return nil
}

func move(r *run) {
	for i := 0; i < 2; i++ {
		account, order := r.anyAccount(), body{}
		r.admin("move", func() body {
			order = r.moveOrder(account)
			return order
		})
		if held := r.orderedRange(order, account); contains(held.Replicas, order["from"].(int)) || !contains(held.Replicas, order["to"].(int)) {
			r.found.Add(check.Interface, "after the move %v, the replicas are %v", order, held.Replicas)
		}
	}
}

// reshapeWhileKilling kills a range's leader, or its new home, in the middle of a move and a split.
func reshapeWhileKilling(r *run) {
	account := r.anyAccount()
	order, via := r.moveOrder(account), r.anyAddress()
	victim := []int{r.rangeOf(account).Leader, order["to"].(int)}[r.Intn(2)]
	r.note("move %v and split at %d", order, account)
	replies := make(chan api.Reply, 2)
	go func() { replies <- via.Post("/v1/admin/move", order) }()
	go func() { replies <- r.trySplit(via, account) }()
	r.sleep(0, 150)
	r.kill(victim)
	r.sleep(0, 2000)
	r.start(victim)
	for i := 0; i < cap(replies); i++ {
		if reply := <-replies; reply.TimedOut() {
			r.found.Add(check.Deadlines, "no answer to the move %v or the split at %d", order, account)
		}
	}
}

// hotMerchant makes the cluster split ranges by itself, and moves the merchant's meanwhile.
func hotMerchant(r *run) {
	const surge = 20 * time.Second
	over := time.After(surge)
	r.load.Surge(surge)
	r.sleep(5000, 8000)
	r.admin("move", func() body { return r.moveOrder(r.load.Base + load.Merchant) })
	oldDisk(liveCopy)(r)
	r.lab.AwaitReady()
	r.pause(r.rangeOf(r.load.Base + load.Merchant).Leader)
	<-over
}

// checkRanges wants the manual splits still there, each account in one range, and equal replicas.
func (r *run) checkRanges() {
	for _, account := range r.splits.Ops() {
		r.checkSplit(account)
	}
	count := 0
	lab.Await("the ranges to cover every account once", func() error {
		ranges, err := r.anyAddress().Ranges("")
		next := new(uint64)
		for _, held := range ranges {
			if held.Start == nil {
				continue
			}
			if next == nil || *held.Start != *next {
				return fmt.Errorf("range %d does not start where the last one ends", held.ID)
			}
			next = held.End
		}
		if err == nil && next != nil {
			return fmt.Errorf("they end at %d", *next)
		}
		count = len(ranges)
		return err
	})
	fmt.Printf("  %d ranges, after %d manual splits\n", count, len(r.splits.Ops()))
	lab.Await("the replicas to agree", func() error { return r.compareReplicas(r.anyAddress()) })
}

// compareReplicas is worth repeating if some did not answer. Two checksums that differ are a violation at once.
func (r *run) compareReplicas(via api.Node) error {
	var answer api.Comparison
	if err := via.Post("/v1/admin/checksums", body{}).Into(&answer); err != nil {
		return err
	}
	found, complete := check.Replicas(answer)
	if r.found = append(r.found, found...); !complete {
		return fmt.Errorf("not every replica answered: %.1000s", history.JSON(answer))
	}
	return nil
}

func contains[T comparable](items []T, wanted T) bool {
	for _, item := range items {
		if item == wanted {
			return true
		}
	}
	return false
}
