package api

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/dynamicpb"
)

// A Stream is a streaming gRPC call whose messages are given and returned as JSON.
type Stream struct {
	name   string
	stream grpc.ClientStream
	Close  context.CancelFunc
}

// OpenStream starts a call such as "Changes.Follow".
func OpenStream(address, token, name string) (Stream, error) {
	return OpenStreamOn(connect(address), token, name)
}

// OpenStreamOn takes a connection, and the names and values of more headers.
func OpenStreamOn(conn *grpc.ClientConn, token, name string, headers ...string) (Stream, error) {
	method := describe(name)
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(context.Background(), headers...))
	defer time.AfterFunc(Deadline, cancel).Stop()
	kind := &grpc.StreamDesc{ServerStreams: true, ClientStreams: method.IsStreamingClient()}
	stream, err := conn.NewStream(bearing(naming(ctx, conn.Target()[len(resolver):]), token), kind, pathOf(method))
	if err != nil {
		cancel()
	}
	return Stream{name, stream, cancel}, err
}

func (s Stream) Send(body any) error { return s.stream.SendMsg(requestOf(describe(s.name), body)) }

// Finish says that nothing more will be sent. It cannot fail.
func (s Stream) Finish() { _ = s.stream.CloseSend() }

func (s Stream) Receive() Reply {
	response := dynamicpb.NewMessage(describe(s.name).Output())
	if err := s.stream.RecvMsg(response); err != nil {
		return Reply{Err: err}
	}
	return answerReply(response)
}

// An exchange is one `LedgerStream.Exchange`, which all the clients of a node share.
type exchange struct {
	Stream
	outbox chan map[string]any
	ended  chan struct{}
	ending Reply // what the unanswered requests get; set before ended is closed

	mu      sync.Mutex
	lastTag uint64
	waiting map[uint64]chan Reply
}

// Exchange makes a request such as "create_transfer" on a stream, and dresses the answer as HTTP's would be.
func Exchange(address, token, call string, body any) Reply {
	e, err := exchangeWith(address, token)
	if err != nil {
		return Reply{Err: err}
	}
	// Encoded here, because the caller may change the body once this has returned, and the request may still be queued then.
	encoded := json.RawMessage(encode(body))
	answer := make(chan Reply, 1)
	e.mu.Lock()
	e.lastTag++
	request := map[string]any{"tag": e.lastTag, call: encoded}
	e.waiting[e.lastTag] = answer
	e.mu.Unlock()
	overdue := time.NewTimer(Deadline)
	defer overdue.Stop()
	for outbox := e.outbox; ; {
		select {
		case outbox <- request:
			outbox = nil
		case reply := <-answer:
			return reply
		case <-e.ended:
			return e.ending
		case <-overdue.C:
			return Reply{Err: context.DeadlineExceeded}
		}
	}
}

func exchangeWith(address, token string) (*exchange, error) {
	a := accessTo(address)
	key := [3]string{address, token, a.history()}
	a.mu.Lock()
	e := a.exchanges[key]
	a.mu.Unlock()
	if e != nil {
		return e, nil
	}
	stream, err := OpenStream(address, token, "LedgerStream.Exchange")
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if first := a.exchanges[key]; first != nil {
		stream.Close()
		return first, nil
	}
	e = &exchange{Stream: stream, outbox: make(chan map[string]any, 256), ended: make(chan struct{}), waiting: map[uint64]chan Reply{}}
	a.exchanges[key] = e
	go e.send()
	go func() {
		e.ending = e.receive()
		a.mu.Lock()
		delete(a.exchanges, key)
		a.mu.Unlock()
		e.Close()
		close(e.ended)
	}()
	return e, nil
}

// send puts all the requests that are waiting into one message. If that fails, so does receive.
func (e *exchange) send() {
	for {
		select {
		case first := <-e.outbox:
			requests := []any{first}
			for len(e.outbox) > 0 && len(requests) < cap(e.outbox) {
				requests = append(requests, <-e.outbox)
			}
			if e.Send(map[string]any{"requests": requests}) != nil {
				return
			}
		case <-e.ended:
			return
		}
	}
}

// receive hands out answers until the stream ends. An answer that nobody is owed ends it with a malformed reply.
func (e *exchange) receive() Reply {
	for {
		var message struct{ Answers []map[string]json.RawMessage }
		reply := e.Receive()
		if reply.Into(&message) != nil {
			return reply
		}
		for _, answer := range message.Answers {
			var number json.Number
			_ = json.Unmarshal(answer["tag"], &number)
			tag, _ := number.Int64()
			delete(answer, "tag")
			e.mu.Lock()
			waiter := e.waiting[uint64(tag)]
			delete(e.waiting, uint64(tag))
			e.mu.Unlock()
			if waiter == nil || len(answer) != 1 {
				return Reply{Body: []byte(fmt.Sprintf("an empty or second answer for tag %d", tag))}
			}
			waiter <- replyOf(answer)
		}
	}
}

func replyOf(answer map[string]json.RawMessage) (reply Reply) {
	var problem Problem
	if json.Unmarshal(answer["problem"], &problem) == nil {
		return ProblemReply(problem)
	}
	for _, body := range answer {
		reply = Reply{Status: 200, Body: body}
	}
	return reply
}
