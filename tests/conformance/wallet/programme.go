package wallet

import (
	"math/rand"
	"sync"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/load"
)

const (
	// Pool is where among the load's bands a card programme's pool lies.
	Pool = load.BandWidth + 830

	standingHolds = 3000
	largestHold   = 20
	poolFunds     = standingHolds * (largestHold + 1) / 2 // so that about the last of those are declined
)

// A programme has thousands of holds open on one pool, which they nearly exhaust.
type programme struct {
	accounts []api.Account // the pool, and then its sponsor and shops

	mu    sync.Mutex
	holds []Write // as sent, ended or not
}

// Programme places, captures and voids the pool's holds, while others expire, until `over` is closed. It
// also pays from the pool, tries to close it, and reads it and its holds, now and in the past.
func (w *Wallets) Programme(over <-chan struct{}) func() []load.Wait {
	if w.programme.accounts == nil {
		w.openProgramme()
	}
	pool, moments, clients := w.load.Base+Pool, new(circle), w.load.ClientsUntil(over)
	anywhere := func(act func(actor)) func(*rand.Rand) {
		return func(r *rand.Rand) { act(actor{client: client{Wallets: w}, circle: moments}.elsewhere(r)) }
	}
	clients.Repeat(40, 80*time.Millisecond, anywhere(func(a actor) {
		switch roll, card := a.Intn(100), w.cardHold(a.Rand, 1+a.Int63n([]int64{300, 5000, 60_000}[a.Intn(3)])); {
		case roll < 45:
			if placed := a.deliver(w.programme.add(card)); placed.Receipt.ExpiresAt != 0 && card.Value < 300 {
				time.Sleep(time.Duration(card.Value) * time.Millisecond)
				a.deliver(a.ending(card))
				a.remember(placed.Receipt.ExpiresAt)
			}
		case roll < 85:
			hold := w.programme.anyHold(a.Rand)
			if roll < 55 {
				a.meanwhile(a.ending(hold))
			}
			a.deliver(a.ending(hold))
		case roll < 90:
			a.deliver(Write{Verb: Pay, Account: pool, ID: card.ID, Legs: card.Legs})
		default:
			a.deliver(w.topUp(1 + a.Int63n(3*largestHold)))
		}
	}))
	clients.Repeat(10, 50*time.Millisecond, anywhere(func(a actor) {
		a.read(Read{Subject: OfAccount, Account: pool, At: a.someMoment()})
		a.read(Read{Subject: OfHold, Account: pool, ID: w.programme.anyHold(a.Rand).ID, At: a.someMoment()})
	}))
	clients.Repeat(1, time.Second, anywhere(func(a actor) {
		for _, verb := range []Verb{Close, Freeze, Unfreeze} {
			change := a.change(verb, pool, 0)
			w.load.Persist(change, func() bool { return a.elsewhere(a.Rand).write(change).Settled() })
		}
	}))
	return clients.Finish
}

func (w *Wallets) openProgramme() {
	p := &w.programme
	p.accounts = []api.Account{{ID: w.load.Base + Pool}}
	for band := 0; band < load.Bands; band++ {
		p.accounts = append(p.accounts, api.Account{ID: w.load.Base + uint64(band*load.BandWidth+Pool%load.BandWidth+1), AllowNegative: true})
	}
	w.load.Open(p.accounts)
	send := func(node int, write Write) history.Attempt { return w.at(w.lab, node).write(write).Attempt }
	load.Each(w.lab, []Write{w.topUp(poolFunds)}, send)
	for random := rand.New(rand.NewSource(0)); len(p.holds) < standingHolds; {
		p.add(w.cardHold(random, time.Hour.Milliseconds()))
	}
	load.Each(w.lab, p.holds, send)
}

func (w *Wallets) topUp(amount int64) Write {
	pool, sponsor := w.programme.accounts[0].ID, w.programme.accounts[1].ID
	return Write{Verb: Pay, Account: sponsor, ID: w.newID(), Legs: []api.Leg{{Account: sponsor, Amount: -amount}, {Account: pool, Amount: amount}}}
}

func (w *Wallets) cardHold(random *rand.Rand, milliseconds int64) Write {
	pool, shop, amount := w.programme.accounts[0].ID, w.programme.accounts[1+random.Intn(load.Bands)].ID, 2+random.Int63n(largestHold-1)
	legs := []api.Leg{{Account: pool, Amount: -amount}, {Account: shop, Amount: amount}}
	return Write{Verb: Hold, Account: pool, ID: w.newID(), Legs: legs, Value: milliseconds}
}

func (p *programme) add(hold Write) Write {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.holds = append(p.holds, hold)
	return hold
}

func (p *programme) anyHold(random *rand.Rand) Write {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.holds[random.Intn(len(p.holds))]
}
