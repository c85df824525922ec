package tallydb

import (
	"sync"
	"time"

	"google.golang.org/grpc"
)

// A channel is the way to one address.
type channel struct {
	*grpc.ClientConn
	made time.Time
	// Its calls, and one more until it is replaced.
	users int
}

// channels has a channel for each address. One that has failed its callers is replaced, since a load
// balancer may then lead to another node.
type channels struct {
	dial   func(node int32) (*grpc.ClientConn, error)
	minAge time.Duration

	mutex   sync.Mutex
	current []*channel
	open    map[*channel]bool
}

func newChannels(count int, minAge time.Duration, dial func(int32) (*grpc.ClientConn, error)) (*channels, error) {
	all := &channels{dial: dial, minAge: minAge, current: make([]*channel, count), open: map[*channel]bool{}}
	for node := range all.current {
		if err := all.make(int32(node)); err != nil {
			all.close()
			return nil, err
		}
	}
	return all, nil
}

func (all *channels) make(node int32) error {
	connection, err := all.dial(node)
	if err == nil {
		all.current[node] = &channel{connection, time.Now(), 1}
		all.open[all.current[node]] = true
	}
	return err
}

func (all *channels) borrow(node int32) *channel {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	all.current[node].users++
	return all.current[node]
}

func (all *channels) giveBack(c *channel) {
	all.mutex.Lock()
	c.users--
	isUnused := c.users == 0
	if isUnused {
		delete(all.open, c)
	}
	all.mutex.Unlock()
	if isUnused {
		c.Close()
	}
}

// replace has later calls connect anew, unless the channel is too young for that to be worth it.
func (all *channels) replace(node int32) {
	all.mutex.Lock()
	old := all.current[node]
	isReplaced := all.open[old] && time.Since(old.made) >= all.minAge && all.make(node) == nil
	all.mutex.Unlock()
	if isReplaced {
		all.giveBack(old)
	}
}

func (all *channels) close() {
	all.mutex.Lock()
	open := all.open
	all.open = nil
	all.mutex.Unlock()
	for c := range open {
		c.Close()
	}
}
