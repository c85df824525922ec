package tallydb

import (
	"context"
	"testing"
)

func TestARefusalThatArrivesTooLateLeavesNoDoubt(t *testing.T) {
	c := &Client{queue: make(chan *attempt, 1), life: context.Background()}
	a := &attempt{done: make(chan result, 1)}
	c.queue <- a
	c.refuseQueued(errUnsent)
	<-a.done // The caller will see its deadline first.

	ctx, expire := context.WithCancel(context.Background())
	go func() {
		<-c.queue
		expire()
	}()
	if _, problem := c.try(ctx, a); problem != errUnsent {
		t.Error(problem)
	}
}
