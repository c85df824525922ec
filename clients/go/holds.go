package tallydb

import (
	"context"
	"time"

	"tallydb.example/tallydb/internal/pb"
)

// PlaceHold sets a transfer's debits aside until it is captured or voided, or its lifetime is over.
func (c *Client) PlaceHold(ctx context.Context, hold Transfer, lifetime time.Duration) (Receipt, error) {
	if hold.Reverses != nil || !hold.EffectiveAt.IsZero() {
		return Receipt{}, &Error{Code: ErrInvalid.Code, Detail: "a hold reverses nothing, and has no effective date"}
	}
	request := &pb.Hold{
		Id:          hold.ID,
		Legs:        toLegs(hold.Legs),
		Metadata:    optional(hold.Metadata),
		Reference:   optional(hold.Reference),
		ExpiresInMs: uint64(lifetime.Milliseconds()),
	}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_PlaceHold{PlaceHold: request}})
	return fromReceipt(answer.GetHoldReceipt(), err)
}

// A Capture is a request to move some or all of what a hold set aside.
type Capture struct {
	// These two identify the hold.
	Payer uint64
	Hold  string
	// If it is given, it makes the capture a transfer of the payer's.
	ID string
	// What to move. With none, all that is left of the hold.
	Legs []Leg
	// Keeps the rest held for later captures, and needs an ID. Otherwise the rest is given back.
	NotFinal bool
}

// CaptureHold moves money that a hold set aside.
func (c *Client) CaptureHold(ctx context.Context, capture Capture) (Receipt, error) {
	isFinal := !capture.NotFinal
	request := &pb.CaptureHoldRequest{
		Payer:     capture.Payer,
		Id:        capture.Hold,
		CaptureId: optional(capture.ID),
		Legs:      toLegs(capture.Legs),
		Final:     &isFinal,
	}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_CaptureHold{CaptureHold: request}})
	return fromReceipt(answer.GetReceipt(), err)
}

// VoidHold gives back what is left of a hold.
func (c *Client) VoidHold(ctx context.Context, payer uint64, id string) (Receipt, error) {
	request := &pb.VoidHoldRequest{Payer: payer, Id: id}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_VoidHold{VoidHold: request}})
	return fromReceipt(answer.GetReceipt(), err)
}

// A RecordedHold is a hold, the outcome of placing it, and what has become of it.
type RecordedHold struct {
	Transfer Transfer
	Receipt  Receipt
	// "held", "captured", "voided", "expired" or "declined".
	State string
	// What has moved, all together.
	Captured []Leg
	Captures []RecordedCapture
}

// A RecordedCapture is one capture of a hold.
type RecordedCapture struct {
	// Its own, or else the hold's.
	ID   string
	Legs []Leg
	Time time.Time
}

// FindHold looks a hold up.
func (c *Client) FindHold(ctx context.Context, payer uint64, id string) (RecordedHold, error) {
	request := &pb.GetHoldRequest{Payer: payer, Id: id}
	return c.readHold(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_GetHold{GetHold: request}})
}

// FindHoldByReference finds the hold that was placed with this reference.
func (c *Client) FindHoldByReference(ctx context.Context, reference string) (RecordedHold, error) {
	request := &pb.FindRequest{Reference: reference}
	return c.readHold(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_FindHold{FindHold: request}})
}

func (c *Client) readHold(ctx context.Context, request *pb.StreamRequest) (RecordedHold, error) {
	answer, err := c.ask(ctx, reads, request)
	found := answer.GetHold()
	receipt, err := fromReceipt(found, err)
	if err != nil {
		return RecordedHold{}, err
	}
	transfer := Transfer{ID: found.Id, Legs: fromLegs(found.Legs), Metadata: found.GetMetadata(), Reference: found.GetReference()}
	hold := RecordedHold{Transfer: transfer, Receipt: receipt, State: found.Status, Captured: fromLegs(found.Captured)}
	for _, capture := range found.Captures {
		hold.Captures = append(hold.Captures, RecordedCapture{capture.Id, fromLegs(capture.Legs), fromTimestamp(capture.Timestamp)})
	}
	return hold, nil
}
