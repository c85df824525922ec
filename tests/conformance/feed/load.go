// Package feed checks the change feed, as docs/developers/change-feed.md has it.
//
// Consumers follow it by long poll and by stream, whole and in spans of accounts, and change nodes as they go.
// Others read single pages of the past and of the present. At the end the whole feed is read once more.
package feed

import (
	"fmt"
	"math"
	"math/rand"
	"net/url"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
	"tallydb/conformance/load"
)

// A Query asks for a page. Its limit is too low for the page to end early at 2 MiB.
type Query struct {
	After       int64
	From        history.Place // of the page that ended at After, if there was one
	Limit       int
	WaitMs      int
	First, Last uint64
}

func whole(after int64, limit int) Query {
	return Query{After: after, Limit: limit, Last: math.MaxUint64}
}

type Page struct {
	Changes []history.Change `json:"changes"`
	Through int64            `json:"through,string"`
	Cursor  string           `json:"cursor"`
}

// An Op is one attempt at a page.
type Op struct {
	history.Attempt
	Via string
	Query
	Page
	Final    bool  `json:",omitempty"` // whether it is part of the last reading, from the beginning
	Restored int64 `json:",omitempty"` // the moment that the cluster was restored to, if it is not the first one
}

func (op Op) String() string { return history.JSON(op) }

// Kind is what the operation is counted under.
func (op Op) Kind() (kind, outcome string) { return "feed by " + op.Via, string(op.Result) }

type Feed struct {
	Log history.Log[Op]

	lab     *lab.Lab
	load    *load.Load
	token   string
	moments history.Log[int64]
}

func New(cluster *lab.Lab, l *load.Load) *Feed { return &Feed{lab: cluster, load: l} }

func (f *Feed) Start() {
	f.token = f.lab.Token("app")
	middle := f.load.Base + load.BandWidth + 200 // the bound of a range only now and then
	for _, q := range []Query{whole(0, 2000), {Limit: 700, Last: middle}, {Limit: 2000, First: middle + 1, Last: math.MaxUint64}} {
		q := q
		f.load.Go(func(r *rand.Rand) { f.consume(r, q) })
	}
	f.load.Go(func(r *rand.Rand) { f.follow(r, whole(0, 2000)) })
	for _, node := range f.load.Gateways() {
		node := node
		f.load.Repeat(200*time.Millisecond, func(r *rand.Rand) { f.sample(r, node) })
	}
}

// Burst asks a node for pages without waiting.
func (f *Feed) Burst(node int) {
	for i := 0; i < 4; i++ {
		f.load.Go(func(r *rand.Rand) { f.sample(r, f.lab.Node(node)) })
	}
}

func (f *Feed) anyNode(r *rand.Rand) lab.Node { return f.lab.Node(1 + r.Intn(len(f.lab.Nodes()))) }

// next asks for the page that follows.
func (op Op) next() Query {
	op.After, op.From = op.Through, history.Place{Cursor: op.Cursor, Call: op.Call}
	return op.Query
}

func (f *Feed) fields(q Query) map[string]any {
	fields := f.load.History.Start(q.From, q.After)
	fields["limit"] = q.Limit
	if q.WaitMs != 0 {
		fields["wait_ms"] = q.WaitMs
	}
	if q.First != 0 || q.Last != math.MaxUint64 {
		fields["first_account"], fields["last_account"] = q.First, q.Last
	}
	return fields
}

func (f *Feed) poll(node lab.Node, op Op) Op {
	op.Via = []string{"HTTP", "gRPC"}[rand.Intn(2)]
	op.Attempt = f.load.History.Try(node.ID, &op.Page, func() api.Reply {
		if op.Via == "gRPC" {
			return api.Call(node.GRPC, f.token, "Changes.ListChanges", f.fields(op.Query))
		}
		query := url.Values{}
		for name, value := range f.fields(op.Query) {
			query.Set(name, fmt.Sprint(value))
		}
		return node.HTTP.GetAs(f.token, "/v1/changes?"+query.Encode())
	})
	return f.Log.Add(op)
}

// consume polls, and takes its cursor to another node now and then, and after every failure.
func (f *Feed) consume(r *rand.Rand, q Query) {
	for node := f.anyNode(r); !f.load.Stopped(); {
		q.WaitMs = []int{0, 20, 1000}[r.Intn(3)]
		op := f.poll(node, Op{Query: q})
		if op.Result == history.Answered {
			q = op.next()
			f.moments.Add(op.Through)
		} else {
			time.Sleep(50 * time.Millisecond)
		}
		if op.Result != history.Answered || r.Intn(10) == 0 {
			node = f.anyNode(r)
		}
	}
}

// follow keeps each stream for a few seconds. A stream may wait for as long as a fault lasts.
func (f *Feed) follow(r *rand.Rand, q Query) {
	for ; !f.load.Stopped(); time.Sleep(50 * time.Millisecond) {
		node := f.anyNode(r)
		stream, err := api.OpenStream(node.GRPC, f.token, "Changes.Follow")
		if err != nil {
			continue
		}
		time.AfterFunc(time.Duration(1+r.Intn(10))*time.Second, stream.Close)
		for open := stream.Send(f.fields(q)) == nil; open; {
			op := Op{Via: "stream", Query: q}
			op.Attempt = f.load.History.Try(node.ID, &op.Page, stream.Receive)
			if open = f.Log.Add(op).Result == history.Answered; open {
				q = op.next()
			}
		}
	}
}

// sample reads a short page from anywhere in the past, or all that is new.
func (f *Feed) sample(r *rand.Rand, node lab.Node) {
	moments := f.moments.Ops()
	if len(moments) == 0 {
		return
	}
	q := whole(moments[len(moments)-1], 2000)
	if r.Intn(2) == 0 {
		q = whole(moments[r.Intn(len(moments))]+r.Int63n(1e6), 1+r.Intn(40))
	}
	if r.Intn(3) == 0 {
		q.First = f.load.Base + uint64(r.Intn(load.Bands*load.BandWidth))
		q.Last = q.First + uint64(r.Intn(2*load.BandWidth))
	}
	f.poll(node, Op{Query: q})
}

// Finish reads the whole feed. Nothing may commit afterwards.
func (f *Feed) Finish() { f.readAll(f.lab, Op{Final: true}) }

// ReadRestored reads the whole feed of a restored cluster, which has to end at the restored moment.
func (f *Feed) ReadRestored(cluster *lab.Lab, at int64) { f.readAll(cluster, Op{Restored: at}) }

func (f *Feed) readAll(cluster *lab.Lab, template Op) {
	template.Query = whole(0, 2000)
	for {
		var op Op
		lab.Await("a page of the feed", func() error {
			if op = f.poll(cluster.Node(1), template); op.Result != history.Answered {
				return fmt.Errorf("%v", op)
			}
			return nil
		})
		if len(op.Changes) == 0 || op.Through <= op.After {
			return
		}
		template.Query = op.next()
	}
}
