package load

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"net/http"
	"net/url"

	"tallydb/conformance/api"
	"tallydb/conformance/history"
	"tallydb/conformance/lab"
)

// A Call is one request, in the terms of each way in.
type Call struct {
	Path    string
	Post    any    // nil for a GET
	Method  string // of the Ledger service, or "" if that does not have it
	Name    string // in the streaming call, or "" likewise
	Message map[string]any
}

// Get is a call whose query parameters are its message's fields, but for those that are in its path.
func Get(path, method, name string, message map[string]any, inPath ...string) Call {
	query := url.Values{}
	for field, value := range message {
		query.Set(field, fmt.Sprint(value))
	}
	for _, field := range inPath {
		query.Del(field)
	}
	return Call{Path: path + "?" + query.Encode(), Method: method, Name: name, Message: message}
}

// Post is a call that has a body over HTTP.
func Post(path string, post any, method, name string, message map[string]any) Call {
	return Call{path, post, method, name, message}
}

// AnyWay picks one of the ways in that has the call.
func (c Call) AnyWay() string {
	ways := []string{"HTTP"}
	if c.Method != "" {
		ways = append(ways, "gRPC")
	}
	if c.Name != "" {
		ways = append(ways, "stream")
	}
	return ways[rand.Intn(len(ways))]
}

// Try makes one attempt at a call. Its result is Invalid after a 400.
func (l *Load) Try(node lab.Node, token, via string, what Call, answer any) history.Attempt {
	var reply api.Reply
	attempt := l.History.Try(node.ID, answer, func() api.Reply {
		switch {
		case via == "gRPC":
			reply = api.Call(node.GRPC, token, "Ledger."+what.Method, what.Message)
		case via == "stream":
			reply = api.Exchange(node.GRPC, token, what.Name, what.Message)
		case what.Post == nil:
			reply = node.HTTP.GetAs(token, what.Path)
		default:
			reply = node.HTTP.PostAs(token, what.Path, what.Post)
		}
		return reply
	})
	if _, err := reply.Problem(); err == nil && reply.Status == http.StatusBadRequest {
		attempt.Result = history.Invalid
	}
	return attempt
}

// Unwrap gives the receipt or the problem that is one result of a batch. Over gRPC it is wrapped.
func Unwrap(item json.RawMessage) json.RawMessage {
	var wrapped struct{ Receipt, Problem json.RawMessage }
	if json.Unmarshal(item, &wrapped) == nil && len(wrapped.Receipt)+len(wrapped.Problem) > 0 {
		return append(wrapped.Receipt, wrapped.Problem...)
	}
	return item
}
