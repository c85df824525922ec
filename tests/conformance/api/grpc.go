package api

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/bufbuild/protocompile"
	"github.com/bufbuild/protocompile/linker"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

// ProtoDir holds the .proto files, which are read at the first call so that nothing is generated.
var ProtoDir string

var (
	compileOnce sync.Once
	protos      linker.Files
)

func describe(method string) protoreflect.MethodDescriptor {
	compileOnce.Do(func() {
		compiler := protocompile.Compiler{Resolver: &protocompile.SourceResolver{ImportPaths: []string{ProtoDir}}}
		var err error
		var files []string
		for _, name := range []string{"ledger", "keys", "stream", "changes", "actions", "routing"} {
			files = append(files, "tallydb/v1/"+name+".proto")
		}
		if protos, err = compiler.Compile(context.Background(), files...); err != nil {
			panic(err)
		}
	})
	found, err := protos.AsResolver().FindDescriptorByName(protoreflect.FullName("tallydb.v1." + method))
	if err != nil {
		panic(err)
	}
	return found.(protoreflect.MethodDescriptor)
}

func connect(address string) *grpc.ClientConn {
	a := accessTo(address)
	if conn, ok := a.grpc.Load(address); ok {
		return conn.(*grpc.ClientConn)
	}
	first, _ := a.grpc.LoadOrStore(address, dial(address))
	return first.(*grpc.ClientConn)
}

// DialSlowly makes a connection of its own, on which a stream that is not read takes only 64 KiB.
func DialSlowly(address string) *grpc.ClientConn {
	return dial(address, grpc.WithInitialWindowSize(1<<16), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<26)))
}

const resolver = "passthrough:///"

func dial(address string, options ...grpc.DialOption) *grpc.ClientConn {
	a, transport := accessTo(address), insecure.NewCredentials()
	if a.tls != nil {
		transport = credentials.NewTLS(a.tls)
	}
	const redial = 200 * time.Millisecond
	options = append(options, grpc.WithTransportCredentials(transport), grpc.WithNoProxy(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: redial, Multiplier: 1, MaxDelay: redial}, MinConnectTimeout: Deadline}))
	conn, err := grpc.NewClient(resolver+address, options...)
	if err != nil {
		panic(err)
	}
	return conn
}

var grpcStatusOf = map[string]codes.Code{
	"invalid": codes.InvalidArgument, "too_large": codes.OutOfRange, "not_found": codes.NotFound,
	"id_conflict": codes.AlreadyExists, "overloaded": codes.ResourceExhausted, "unavailable": codes.Unavailable,
	"clock_uncertain": codes.Unavailable, "outcome_unknown": codes.DeadlineExceeded,
	"unauthenticated": codes.Unauthenticated, "forbidden": codes.PermissionDenied, "history_changed": codes.FailedPrecondition,
}

// Aborted stands for a transaction's conflict, which HTTP does not have.
const Aborted = http.StatusPreconditionFailed

// Call makes a gRPC call such as "Keys.Get". It takes JSON, and dresses the answer as HTTP's would be.
// The node is not told the deadline, so it has to answer in time by itself.
func Call(address, token, name string, body any) Reply {
	return call(context.Background(), address, token, name, body)
}

// CallWithin is Call with a deadline that the node is told. To pass it is no fault of the node's, and leaves the call in doubt.
func CallWithin(timeout time.Duration, address, name string, body any) Reply {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return call(ctx, address, "", name, body)
}

func call(ctx context.Context, address, token, name string, body any) Reply {
	method := describe(name)
	request, response := requestOf(method, body), dynamicpb.NewMessage(method.Output())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(Deadline, cancel).Stop()
	var trailer metadata.MD
	err := connect(address).Invoke(bearing(naming(ctx, address), token), pathOf(method), request, response, grpc.Trailer(&trailer))
	switch {
	case err == nil:
		return answerReply(response)
	case ctx.Err() == context.Canceled:
		return Reply{Err: context.DeadlineExceeded}
	case len(trailer["tallydb-code"]) == 0:
		return Reply{Err: err}
	}
	problem := Problem{Code: trailer["tallydb-code"][0], Detail: status.Convert(err).Message()}
	if fields := trailer["tallydb-field"]; len(fields) > 0 {
		problem.Field = fields[0]
	}
	if problem.Code == "conflict" && status.Code(err) == codes.Aborted {
		return Reply{Status: Aborted}
	}
	if grpcStatusOf[problem.Code] == status.Code(err) {
		problem.Status = statusOf[problem.Code]
	}
	return ProblemReply(problem)
}

func requestOf(method protoreflect.MethodDescriptor, body any) *dynamicpb.Message {
	request := dynamicpb.NewMessage(method.Input())
	if err := protojson.Unmarshal(encode(body), request); err != nil {
		panic(err)
	}
	return request
}

func pathOf(method protoreflect.MethodDescriptor) string {
	return fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
}

func bearing(ctx context.Context, token string) context.Context {
	if token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

func naming(ctx context.Context, address string) context.Context {
	if id := accessTo(address).history(); id != "" {
		return metadata.AppendToOutgoingContext(ctx, HistoryHeader, id)
	}
	return ctx
}

func answerReply(response *dynamicpb.Message) Reply {
	answer, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(response)
	return Reply{Status: http.StatusOK, Body: answer, Err: err}
}

// ProblemReply dresses a problem as an HTTP answer.
func ProblemReply(problem Problem) Reply {
	header := http.Header{"Content-Type": {"application/problem+json"}, "Retry-After": {"1"}}
	return Reply{Status: problem.Status, Header: header, Body: encode(problem)}
}
