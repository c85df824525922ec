package scenario

import (
	"fmt"

	"tallydb/conformance/load"
	"tallydb/conformance/wallet"
)

// This file has faults around an account with thousands of open holds.

var programme pressure = func(r *run, over <-chan struct{}) func() []load.Wait { return r.features.wallets.Programme(over) }

// upsetPool begins with the merges, while the pool's history is still small enough for them.
func upsetPool(r *run) {
	for _, upset := range []fault{reshapeAround(wallet.Pool), atLeaderOf(wallet.Pool, killOne), skewed(atLeaderOf(wallet.Pool, pauseOne)),
		atLeaderOf(wallet.Pool, emptyOne), backUpDuring(handOver), blackout} {
		upset(r)
		r.lab.AwaitReady()
		r.sleep(1000, 2000)
	}
}

// reshapeAround gives an account a range of its own, moves that, and merges it with both neighbours, unless it is too large.
func reshapeAround(account uint64) fault {
	return func(r *run) {
		starts := []uint64{r.load.Base + account, r.load.Base + account + 1}
		for _, start := range starts {
			r.admin("split", func() body { return body{"account": start} })
		}
		r.admin("move", func() body { return r.moveOrder(starts[0]) })
		for _, start := range starts {
			fmt.Printf("  a merge at %d: %v\n", start, r.tryMerge(r.rangeOf(start).ID))
		}
	}
}
