package issuer

import (
	"fmt"
	"math/rand"
	"sync/atomic"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// A circle has one member in each of four spans of accounts. Tills are paid until they are closed, one after another.
const (
	circles, members = 6, 4
	tills            = 2000
	spanWidth        = 10_000

	bank        uint64 = 100_000
	lastAccount        = bank + members*spanWidth - 1
)

func member(circle, place int) uint64 { return bank + uint64(place*spanWidth+1+circle) }

func till(number int64) uint64 { return bank + uint64(number%members*spanWidth+100+number%tills) }

// Bounds are the accounts at which ranges should start.
func Bounds() (starts []uint64) {
	for start := bank; start < lastAccount; start += spanWidth {
		starts = append(starts, start)
	}
	return starts
}

// Accounts lists all that the workload uses.
func Accounts() []uint64 {
	all := []uint64{bank}
	for i := 0; i < circles*members; i++ {
		all = append(all, member(i/members, i%members))
	}
	for i := int64(0); i < tills; i++ {
		all = append(all, till(i))
	}
	return all
}

// prefixOf is shared by the members of one circle, and by no other account.
func prefixOf(account uint64) string { return fmt.Sprintf("issuer:%d:", account%spanWidth) }

func nameOf(account uint64) string { return fmt.Sprint(prefixOf(account), account/spanWidth) }

type Issuer struct {
	Log history.Log[Op]

	lab      *lab.Lab
	load     *load.Load
	Zone     *time.Location // in which the ledger counts its days
	firstDay time.Time
	requests history.Log[request]
	doubtful chan request
	holds    [circles]history.Log[*Write] // that were placed
	sales    [circles]history.Log[*Write] // that may be reversed
	moments  history.Log[int64]           // of outcomes
	serial   atomic.Int64
	till     atomic.Int64 // the one that is being paid
	period   atomic.Int64 // how many days are known to be closed
}

// New takes the first business date. Periods are closed from there on, as far as their days have ended.
func New(cluster *lab.Lab, l *load.Load, zone *time.Location, firstDay time.Time) *Issuer {
	return &Issuer{Zone: zone, firstDay: firstDay.UTC(), lab: cluster, load: l, doubtful: make(chan request, 256)}
}

// Open opens the accounts, which the load has yet to count.
func (s *Issuer) Open() {
	load.Each(s.lab, Accounts(), func(node int, id uint64) history.Attempt {
		fields := body{"id": id, "name": nameOf(id), "allow_negative": id == bank}
		return s.load.History.Try(node, new(any), func() api.Reply { return s.lab.Node(node).HTTP.Post("/v1/accounts", fields) })
	})
}

// Start sets the clients going.
func (s *Issuer) Start() {
	for _, node := range s.load.Gateways() {
		repeat := func(meanGap time.Duration, circle int, act func(actor)) {
			c := client{Issuer: s, node: node}
			s.load.Repeat(meanGap, func(r *rand.Rand) { act(actor{c, r, circle}) })
		}
		for circle := 0; circle < circles; circle++ {
			repeat(25*time.Millisecond, circle, actor.act)
			repeat(40*time.Millisecond, circle, actor.look)
		}
		repeat(5*time.Millisecond, 0, actor.payTill)
		repeat(500*time.Millisecond, 0, actor.closeTill)
		repeat(2*time.Second, 0, actor.closePeriod)
	}
}

// Burst sends a node reads and writes without waiting.
func (s *Issuer) Burst(node int) {
	for i := 0; i < 2*circles; i++ {
		c, circle := client{Issuer: s, node: s.lab.Node(node)}, i%circles
		s.load.Go(func(r *rand.Rand) { actor{c, r, circle}.act() })
		s.load.Go(func(r *rand.Rand) { actor{c, r, circle}.look() })
	}
}

// Finish learns every outcome that is in doubt, and then reads all there is.
func (s *Issuer) Finish() {
	doubted := map[*Write]bool{}
	for _, op := range s.Log.Ops() {
		doubted[op.Write] = doubted[op.Write] || op.InDoubt()
	}
	s.repeat(s.lab, 0, func(r request) bool {
		for _, w := range r {
			if doubted[w] {
				return true
			}
		}
		return false
	})
	s.readAll(s.lab, 0)
}

// ReadRestored reads all of a restored cluster, and sends it some requests again that had their outcomes by its moment.
func (s *Issuer) ReadRestored(cluster *lab.Lab, at int64) {
	s.readAll(cluster, at)
	decided := map[*Write]bool{}
	for _, op := range s.Log.Ops() {
		decided[op.Write] = decided[op.Write] || op.Write != nil && op.Result == history.Answered && op.Receipt.Timestamp <= at
	}
	s.repeat(cluster, at, func(r request) bool { return decided[r[len(r)-1]] && rand.Intn(5) == 0 })
}

func (s *Issuer) repeat(cluster *lab.Lab, restored int64, wanted func(request) bool) {
	var chosen []request
	for _, r := range s.requests.Ops() {
		if wanted(r) {
			chosen = append(chosen, r)
		}
	}
	load.Each(cluster, chosen, func(node int, r request) history.Attempt {
		return client{s, cluster.Node(node), restored}.send(r).Attempt
	})
}

func (s *Issuer) readAll(cluster *lab.Lab, restored int64) {
	reads := []Read{{Subject: OfFeed, Limit: 1000}, {Subject: OfActions, Limit: 1000}, {Subject: OfPeriods}}
	days := []Day{"", s.nthDay(s.period.Load() / 2), s.nthDay(s.period.Load())}
	for i, account := range Accounts() {
		for _, day := range days {
			if int64(i) <= circles*members+s.till.Load()+1 {
				reads = append(reads, Read{Subject: OfAccount, Account: account, At: restored, Through: day},
					Read{Subject: OfStatement, Account: account, Through: day, Limit: 500})
			}
		}
	}
	for circle := 0; circle < circles; circle++ {
		reads = append(reads, Read{Subject: OfTag, Text: circleTag(circle), Limit: 200})
	}
	load.Each(cluster, reads, func(node int, r Read) history.Attempt {
		return client{s, cluster.Node(node), restored}.read(r).Attempt
	})
}
