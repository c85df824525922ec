// Package api speaks HTTP, gRPC and SQL to a node, and names the JSON that goes back and forth.
//
// Every 64-bit field is tagged as a string, so an answer that writes a number fails to decode.
package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"time"
)

// Deadlines leave room for a node's own 5 s, the longest pause, and a busy machine.
const (
	Deadline     = 25 * time.Second
	LongDeadline = 150 * time.Second // for audits and administration
)

// A Node is the HOST:PORT of a node's HTTP listener.
type Node string

// A Reply is an answer, or in Err the reason that none came.
type Reply struct {
	Status int
	Header http.Header
	Body   []byte
	Err    error
}

func (n Node) Get(path string) Reply { return n.Send(http.MethodGet, path, nil) }

func (n Node) GetAs(token, path string) Reply { return n.sendAs(token, http.MethodGet, path, nil) }

// Post sends a string as it is, and any other body as JSON.
func (n Node) Post(path string, body any) Reply { return n.Send(http.MethodPost, path, encode(body)) }

// PostAs shows another token than the admin's.
func (n Node) PostAs(token, path string, body any) Reply {
	return n.sendAs(token, http.MethodPost, path, encode(body))
}

func encode(body any) []byte {
	if text, ok := body.(string); ok {
		return []byte(text)
	}
	encoded, err := json.Marshal(body)
	if err != nil {
		panic(err)
	}
	return encoded
}

func (n Node) Send(method, path string, body []byte) Reply {
	return n.sendAs(n.Admin(), method, path, body)
}

func (n Node) sendAs(token, method, path string, body []byte) Reply {
	access, deadline := accessTo(string(n)), Deadline
	if path == "/v1/audits" || strings.HasPrefix(path, "/v1/admin/") {
		deadline = LongDeadline
	}
	ctx, cancel := context.WithTimeout(context.Background(), deadline)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, access.scheme()+string(n)+path, bytes.NewReader(body))
	if err != nil {
		return Reply{Err: err}
	}
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if id := access.history(); id != "" {
		request.Header.Set(HistoryHeader, id)
	}
	response, err := access.http.Do(request)
	if err != nil {
		return Reply{Err: err}
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return Reply{Status: response.StatusCode, Header: response.Header, Body: answer, Err: err}
}

func (r Reply) OK() bool        { return r.Err == nil && r.Status/100 == 2 }
func (r Reply) NeverSent() bool { return errors.Is(r.Err, syscall.ECONNREFUSED) }
func (r Reply) TimedOut() bool  { return errors.Is(r.Err, context.DeadlineExceeded) }

// Into decodes a successful answer.
func (r Reply) Into(value any) error {
	if !r.OK() {
		return errors.New(r.String())
	}
	return json.Unmarshal(r.Body, value)
}

// Problem decodes an error, and checks that it is a problem document whose code suits its status.
func (r Reply) Problem() (Problem, error) {
	var problem Problem
	switch {
	case r.Header.Get("Content-Type") != "application/problem+json" || json.Unmarshal(r.Body, &problem) != nil:
		return problem, fmt.Errorf("not a problem document: %v", r)
	case problem.Status != r.Status || !problem.Documented():
		return problem, fmt.Errorf("status and code do not agree: %v", r)
	case r.Status == http.StatusTooManyRequests && r.Header.Get("Retry-After") == "":
		return problem, fmt.Errorf("no Retry-After: %v", r)
	}
	return problem, nil
}

func (r Reply) String() string {
	if r.Err != nil {
		return r.Err.Error()
	}
	return fmt.Sprintf("%d %.300s", r.Status, r.Body)
}
