// Package routing makes the few calls of a routing session that a slow or hostile client needs.
//
// They are encoded with postcard, as routing.proto says. Replies are only counted.
package routing

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"google.golang.org/grpc"

	"tallydb/conformance/api"
)

// ErrSilent is a session that is open, and owes replies.
var ErrSilent = errors.New("no reply in time")

// A Session takes next to nothing off its connection, but during Read.
type Session struct {
	conn   *grpc.ClientConn
	stream api.Stream
	serial *uint64
}

func Open(address, token, format string) (Session, error) {
	conn := api.DialSlowly(address)
	stream, err := api.OpenStreamOn(conn, token, "Routing.Session", "tallydb-format", format)
	return Session{conn, stream, new(uint64)}, err
}

func (s Session) Close()  { s.conn.Close() }
func (s Session) Finish() { s.stream.Finish() }

// Send makes one message of the calls. If the session has ended, Read says so.
func (s Session) Send(calls ...Call) {
	payload := number(uint64(len(calls)))
	for _, call := range calls {
		*s.serial++
		payload += number(*s.serial<<8|1) + string(call) + number(0) // It has waited for no time.
	}
	_ = s.stream.Send(map[string]any{"payload": []byte(payload)})
}

// Read takes replies until it has enough. If they do not come in time, it ends the session.
func (s Session) Read(wanted int, timeout time.Duration) (got int, err error) {
	timer := time.AfterFunc(timeout, s.stream.Close)
	for got < wanted && err == nil {
		var batch struct{ Payload []byte }
		err = s.stream.Receive().Into(&batch)
		count, _ := binary.Uvarint(batch.Payload)
		got += int(count)
	}
	if !timer.Stop() {
		err = ErrSilent
	}
	return got, err
}

// A Call is a request, and how far it may be forwarded.
type Call string

func Times(count int, call Call) (calls []Call) {
	for len(calls) < count {
		calls = append(calls, call)
	}
	return calls
}

func number(n uint64) string      { return string(binary.AppendUvarint(nil, n)) }
func signed(n int64) string       { return string(binary.AppendVarint(nil, n)) }
func blob(bytes string) string    { return number(uint64(len(bytes))) + bytes }
func bigEndian(n uint64) string   { return string(binary.BigEndian.AppendUint64(nil, n)) }
func accountKey(id uint64) string { return "\x01" + bigEndian(id) + "\x01" }

func recordKey(payer uint64, id string) string { return "\x01" + bigEndian(payer) + "\x00" + id }

func Ping() Call { return "\x03\x00" }

func Find(payer uint64, id string) Call {
	return Call("\x00\x01" + blob(recordKey(payer, id)) + "\x00")
}

func ReadMetadata(account uint64) Call {
	return Call("\x00\x03" + blob("\x02"+bigEndian(account)) + "\x00\x00")
}

// Backup is a backup's first call, which the node logs before it runs it.
func Backup() Call { return Call("\x01\x04" + blob("\x01") + number(math.MaxUint64) + "\x00") }

// Refund reverses all of a transfer that went from the payee to the payer, who has the higher number.
func Refund(id string, payer, payee uint64, amount int64, original string) Call {
	whole := number(uint64(amount))
	extras := "\x00\x01" + number(payee) + blob(original) + "\x01" + whole + "\x00\x00"
	memo := "\x01" + extras + "\x04" + number(payer) + signed(-amount) + number(payee)
	allowance := blob("\x04"+recordKey(payee, original)[1:]+"\xff"+bigEndian(payer)) + "\x00\x0a" + whole + whole + number(math.MaxUint64)
	leg := func(account uint64, delta int64) string {
		return blob(accountKey(account)) + "\x02" + blob("USD\x00") + "\x01" + signed(delta)
	}
	writes := "\x03" + allowance + leg(payer, -amount) + leg(payee, amount)
	return Call("\x00\x00" + blob(recordKey(payer, id)) + blob(memo) + writes + "\x00\x02")
}
