package tallydb

import (
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallydb.example/tallydb/internal/pb"
)

// An Error says why a call failed. A decline is no error: see Receipt.
//
// Compare it with errors.Is, to one of the values below. If the call's context had ended, it also
// matches that context's error.
type Error struct {
	// The same as over HTTP, such as "id_conflict".
	Code string
	// What happened, for people.
	Detail string
	// With ErrInvalid, the field at fault, such as "legs[1].amount".
	Field string
	cause error
}

// Only after ErrOutcomeUnknown may a call have changed anything, or do so later.
var (
	ErrOutcomeUnknown  = &Error{Code: "outcome_unknown"}
	ErrInvalid         = &Error{Code: "invalid"}
	ErrTooLarge        = &Error{Code: "too_large"}
	ErrNotFound        = &Error{Code: "not_found"}
	ErrIDConflict      = &Error{Code: "id_conflict"}
	ErrHistoryChanged  = &Error{Code: "history_changed"}
	ErrFenced          = &Error{Code: "fenced"}
	ErrUnauthenticated = &Error{Code: "unauthenticated"}
	ErrForbidden       = &Error{Code: "forbidden"}
	ErrOverloaded      = &Error{Code: "overloaded"}
	ErrUnavailable     = &Error{Code: "unavailable"}
	ErrClockUncertain  = &Error{Code: "clock_uncertain"}
	ErrClosed          = &Error{Code: "closed", Detail: "the client has been closed"}
)

func (e *Error) Error() string { return "tallydb: " + e.Code + ": " + e.Detail }

// Is compares codes.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Unwrap gives the error of the call's context, if that had ended.
func (e *Error) Unwrap() error { return e.cause }

// isTransient says whether the same request may succeed later.
func (e *Error) isTransient() bool {
	return e.Is(ErrOutcomeUnknown) || e.Is(ErrOverloaded) || e.Is(ErrUnavailable) || e.Is(ErrClockUncertain)
}

func fromProblem(problem *pb.Problem) *Error {
	if problem == nil {
		return nil
	}
	return &Error{Code: problem.Code, Detail: problem.Detail, Field: problem.GetField()}
}

// fromStatus reads a failed gRPC call. A status without "tallydb-code", such as that of a broken
// connection, promises nothing.
func fromStatus(err error, trailers metadata.MD) *Error {
	problem := &Error{Code: ErrOutcomeUnknown.Code, Detail: status.Convert(err).Message()}
	if code := trailers.Get("tallydb-code"); len(code) > 0 {
		problem.Code = code[0]
	}
	if field := trailers.Get("tallydb-field"); len(field) > 0 {
		problem.Field = field[0]
	}
	return problem
}

// withoutDoubt is the error for a request that was never sent, or that changes nothing.
func (e *Error) withoutDoubt() *Error {
	if e.Is(ErrOutcomeUnknown) {
		return &Error{Code: ErrUnavailable.Code, Detail: e.Detail}
	}
	return e
}

// olderNode refuses an answer that is not to what was asked, since a node drops the fields that it does not know.
func olderNode(sign, field string) *Error {
	detail := "the node " + sign + ", so it is older than this library. Upgrade the cluster first"
	return &Error{Code: ErrInvalid.Code, Field: field, Detail: detail}
}
