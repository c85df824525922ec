package load

import (
	"fmt"
	"math/rand"
	"sync"
	"time"

	"tallydb/conformance/api"
)

// This file is the traffic of accounts that are far busier than the rest.

// Clients repeat their requests at a steady pace until a channel is closed.
type Clients struct {
	load    *Load
	over    <-chan struct{}
	running sync.WaitGroup
}

func (l *Load) ClientsUntil(over <-chan struct{}) *Clients { return &Clients{load: l, over: over} }

// Repeat starts some clients. The time that a request takes counts towards the gap.
func (c *Clients) Repeat(count int, meanGap time.Duration, act func(*rand.Rand)) {
	for i := 0; i < count; i++ {
		c.running.Add(1)
		c.load.Go(func(random *rand.Rand) {
			defer c.running.Done()
			for c.load.Until(c.over) {
				pace := time.After(time.Duration(random.Int63n(2 * int64(meanGap))))
				act(random)
				<-pace
			}
		})
	}
}

// Finish waits for the clients, which time none of their writes.
func (c *Clients) Finish() []Wait {
	c.running.Wait()
	return nil
}

// anywhere has each request go to a node of its own choice.
func (l *Load) anywhere(act func(*actor)) func(*rand.Rand) {
	return func(random *rand.Rand) {
		act(&actor{client: client{l, 1 + random.Intn(len(l.lab.Nodes()))}, Rand: random})
	}
}

// Takings keeps credits to the merchant under way, and reads it hundreds of times a second, until `over` is closed.
// Some credits have to be declined at their payer.
func (l *Load) Takings(over <-chan struct{}) func() []Wait {
	merchant, clients := l.Base+Merchant, l.ClientsUntil(over)
	clients.Repeat(40, 100*time.Millisecond, l.anywhere(func(a *actor) {
		a.batch([]api.Transfer{l.Payment(l.Base+Mint, merchant, 1), l.Payment(l.market[a.Intn(marketSize)], merchant, 1+a.Int63n(100))})
	}))
	clients.Repeat(40, 100*time.Millisecond, l.anywhere(func(a *actor) {
		a.account(merchant)
		a.read([]uint64{merchant, l.Base + Mint}[:1+a.Intn(2)])
	}))
	return clients.Finish
}

// Haste sends transfers by gRPC with deadlines of up to 40 ms, and never retries them, until `over` is closed.
func (l *Load) Haste(over <-chan struct{}) func() []Wait {
	clients := l.ClientsUntil(over)
	clients.Repeat(20, 40*time.Millisecond, l.anywhere(func(a *actor) {
		transfer := a.payout(a.newID())
		op, timeout := attemptAt(transfer), time.Duration(a.Int63n(int64(40*time.Millisecond)))
		op.Node, op.Call = a.node, l.History.Now()
		reply := api.CallWithin(timeout, l.lab.Node(a.node).GRPC, "Ledger.CreateTransfer", transfer)
		op.Return = l.History.Now()
		a.classify(&op, reply, op.Receipt)
		l.History.Add(op)
	}))
	return clients.Finish
}

// Payouts has the mint pay up to 8,000 times a second, with ids that rise, until `over` is closed. Earlier
// payouts are looked up, and sent again both unchanged and with another amount.
func (l *Load) Payouts(over <-chan struct{}) func() []Wait {
	clients := l.ClientsUntil(over)
	clients.Repeat(16, 200*time.Millisecond, l.anywhere(func(a *actor) {
		batch := make([]api.Transfer, 100)
		for i := range batch {
			batch[i] = a.payout(a.uuidV7())
		}
		old := a.swapPayout(batch[0])
		batch[1], batch[2] = old, a.payout(old.ID)
		a.batch(batch)
		a.elsewhere().lookup(old.Identity())
	}))
	return clients.Finish
}

func (a *actor) payout(id string) api.Transfer {
	transfer := a.Payment(a.Base+Mint, a.market[a.Intn(marketSize)], 1+a.Int63n(9))
	transfer.ID = id
	return transfer
}

// swapPayout remembers a payout, and returns any that has been remembered.
func (a *actor) swapPayout(fresh api.Transfer) api.Transfer {
	a.payoutsMu.Lock()
	defer a.payoutsMu.Unlock()
	a.payouts = append(a.payouts, fresh)
	return a.payouts[a.Intn(len(a.payouts))]
}

func (a *actor) uuidV7() string {
	ms := time.Now().UnixMilli()
	return fmt.Sprintf("%08x-%04x-7%03x-%04x-%012x", ms>>16, ms&0xffff, a.Intn(1<<12), 1<<15|a.Intn(1<<14), a.Int63n(1<<48))
}
