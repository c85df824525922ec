package check

import (
	"math"
	"sort"

	"github.com/anishathalye/porcupine"
)

// witness proposes an order without a search: the transfers as they are given, and each read at the first place
// that explains it and that real time allows. It gives nil if a read has no such place. Only isLinear vouches for it.
func witness(transfers, reads []porcupine.Operation) (order []porcupine.Operation) {
	states := make([]ledger, len(transfers)+1) // after that many transfers
	for i, transfer := range transfers {
		_, states[i+1] = transfer.Input.(step)(states[i])
	}
	type event struct {
		porcupine.Operation
		isRead bool
		place  int // how many transfers come before whatever follows it
	}
	var events []event
	for i, transfer := range transfers {
		events = append(events, event{transfer, false, i + 1})
	}
	for _, read := range reads {
		events = append(events, event{read, true, 0})
	}
	sort.Slice(events, func(i, j int) bool { return events[i].Return < events[j].Return })

	placed := make([][]porcupine.Operation, len(states))
	reached := make([]int, len(events)+1) // the furthest place among that many events
	for i, e := range events {
		if e.isRead {
			e.place = reached[sort.Search(i, func(j int) bool { return events[j].Return >= e.Call })]
			for ; ; e.place++ {
				if fits, _ := e.Input.(step)(states[e.place]); fits {
					break
				}
				if e.place == len(transfers) || transfers[e.place].Call > e.Return {
					return nil
				}
			}
			placed[e.place] = append(placed[e.place], e.Operation)
		}
		if reached[i+1] = reached[i]; e.place > reached[i] {
			reached[i+1] = e.place
		}
	}
	for i, reads := range placed {
		if order = append(order, reads...); i < len(transfers) {
			order = append(order, transfers[i])
		}
	}
	return order
}

// isLinear says whether an order explains every answer, and puts nothing ahead of what had returned before its call.
func isLinear(order []porcupine.Operation) bool {
	state, lastCall := ledger{}, int64(math.MinInt64)
	for _, op := range order {
		fits, next := op.Input.(step)(state)
		if !fits || op.Return < lastCall {
			return false
		}
		if state = next; op.Call > lastCall {
			lastCall = op.Call
		}
	}
	return true
}
