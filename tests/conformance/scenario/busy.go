package scenario

import (
	"tallydb/conformance/api"
	"tallydb/conformance/load"
)

// This file has faults around accounts that are far busier than the rest.

var (
	haste   pressure = func(r *run, over <-chan struct{}) func() []load.Wait { return r.load.Haste(over) }
	takings pressure = func(r *run, over <-chan struct{}) func() []load.Wait { return r.load.Takings(over) }
	payouts pressure = func(r *run, over <-chan struct{}) func() []load.Wait { return r.load.Payouts(over) }
)

// atLeaderOf upsets the node that leads an account's range.
func atLeaderOf(account uint64, upset func(*run, int)) fault {
	return func(r *run) { upset(r, r.rangeOf(r.load.Base+account).Leader) }
}

// merchantApart puts the merchant's range in one cell, and the mint's in the other. With `all`, every other range
// joins the mint's, which takes too long once the load has split them.
func (r *run) merchantApart(all bool) {
	merchant, mint := r.rangeOf(load.Merchant).ID, r.rangeOf(load.Mint).ID
	r.place(func(held api.Range) []int {
		switch {
		case held.ID == merchant:
			return nearCell
		case held.ID == mint || all:
			return farCell
		}
		return held.Replicas
	})
}

// strandCredits loses the coordinator of the merchant's credits while the merchant is being read. Meanwhile the
// merchant's own leader may fail, and forget those reads. No credit may then commit below a read that lacked it.
func strandCredits(r *run) {
	r.merchantApart(true)
	for _, lose := range []loss{frozen, killed, severed} {
		takings.during(skewed(func(r *run) {
			for round := 0; round < 4; round++ {
				r.merchantApart(false)
				r.load.AwaitProgress(r.anyNode())
				r.sleep(300, 600)
				coordinator, merchant := r.rangeOf(load.Mint).Leader, r.rangeOf(load.Merchant).Leader
				undo := lose(r, []int{coordinator}, without(r.everyNode(), coordinator))
				r.sleep(100, 800)
				if round%2 == 1 && merchant != coordinator { // Placement may have brought them together.
					killOne(r, merchant)
				}
				undo()
				r.lab.AwaitReady()
			}
		}))(r)
	}
}
