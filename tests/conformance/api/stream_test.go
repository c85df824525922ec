package api

import "testing"

// A stream can end while a request is still queued. Its caller then returns, and may reuse the body for its next try.
func TestAQueuedRequestSharesNothingWithItsCaller(t *testing.T) {
	const address = "127.0.0.1:1"
	if err := Introduce([]string{address}, "", ""); err != nil {
		t.Fatal(err)
	}
	e := &exchange{outbox: make(chan map[string]any), ended: make(chan struct{}), waiting: map[uint64]chan Reply{}}
	a := accessTo(address)
	a.exchanges[[3]string{address, "", a.history()}] = e
	queued := make(chan map[string]any, 1)
	go func() {
		queued <- <-e.outbox
		close(e.ended)
	}()

	body := map[string]any{"id": "first"}
	Exchange(address, "", "create_transfer", body)
	body["id"] = "second"
	if sent := string(encode(<-queued)); sent != `{"create_transfer":{"id":"first"},"tag":1}` {
		t.Error(sent)
	}
}
