package scenario

import (
	"fmt"
	"math"
	"time"
)

// lastAccount shares its range with the first of the users' keys.
const lastAccount = math.MaxUint64

func (r *run) keeper() int { return r.rangeOf(lastAccount).Leader }

func killKeeper(r *run) {
	node := r.keeper()
	r.kill(node)
	r.sleep(0, 2000)
	r.start(node)
}

func pauseKeeper(r *run) { r.pause(r.keeper()) }

func moveKeys(r *run) { r.admin("move", func() body { return r.moveOrder(lastAccount) }) }

// heatKeys invites placement to split the users' keys, which no request over HTTP can order.
func heatKeys(r *run) {
	const duration = 12 * time.Second
	r.features.keys.Heat(duration)
	time.Sleep(duration)
	ranges, _ := r.anyAddress().Ranges("")
	beyond := 0
	for _, held := range ranges {
		if held.Start == nil {
			beyond++
		}
	}
	fmt.Printf("  %d ranges start beyond the accounts\n", beyond)
}
