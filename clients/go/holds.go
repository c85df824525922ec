package tallydb

import (
	"context"
	"time"

	"tallydb.example/tallydb/internal/pb"
)

// PlaceHold sets a transfer's debits aside until it is captured or voided, or its lifetime is over.
// Placing a hold again does not extend it: the receipt's ExpiresAt stays as it was.
func (c *Client) PlaceHold(ctx context.Context, hold Transfer, lifetime time.Duration) (Receipt, error) {
	if !hold.EffectiveAt.IsZero() || hold.EffectiveDay != "" || hold.Force || hold.UpTo {
		return Receipt{}, &Error{Code: ErrInvalid.Code, Detail: "a hold has no effective date, and is neither forced nor a sweep"}
	}
	held, err := toTransfer(hold)
	if err != nil {
		return Receipt{}, err
	}
	request := &pb.Hold{
		Id:          held.Id,
		Legs:        held.Legs,
		Metadata:    held.Metadata,
		Reference:   held.Reference,
		Reverses:    held.Reverses,
		Tags:        held.Tags,
		ExpiresInMs: uint64(lifetime.Milliseconds()),
	}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_PlaceHold{PlaceHold: request}})
	return fromHoldReceipt(answer.GetHoldReceipt(), err)
}

// An Adjustment is a request to give a hold new totals, or a new lifetime, or both.
type Adjustment struct {
	// These two identify the hold.
	Payer uint64
	Hold  string
	// The adjustment happens once for this ID.
	ID string
	// The new totals, with what has been captured so far. With nil, they stay. An empty slice is ErrInvalid.
	Legs []Leg
	// How long the hold is to last from now. With zero, its expiry stays.
	Lifetime time.Duration
}

// AdjustHold raises, lowers or extends a hold.
func (c *Client) AdjustHold(ctx context.Context, adjustment Adjustment) (Receipt, error) {
	legs, err := toOptionalLegs(adjustment.Legs)
	if err != nil {
		return Receipt{}, err
	}
	request := &pb.AdjustHoldRequest{
		Payer:        adjustment.Payer,
		Id:           adjustment.Hold,
		AdjustmentId: adjustment.ID,
		Legs:         legs,
	}
	if adjustment.Lifetime != 0 {
		milliseconds := uint64(adjustment.Lifetime.Milliseconds())
		request.ExpiresInMs = &milliseconds
	}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_AdjustHold{AdjustHold: request}})
	return fromHoldReceipt(answer.GetHoldReceipt(), err)
}

// A Capture is a request to move some or all of what a hold set aside.
type Capture struct {
	// These two identify the hold.
	Payer uint64
	Hold  string
	// If it is given, it makes the capture a transfer of the payer's.
	ID string
	// What to move. With nil, all that is left of the hold. An empty slice is ErrInvalid, so begin a list
	// that may stay empty as []Leg{}.
	Legs []Leg
	// Keeps the rest held for later captures, and needs an ID. Otherwise the rest is given back.
	NotFinal bool
	// Whether a final capture may exceed the hold, as for a tip.
	Over bool
	// These four are as in a Transfer.
	Force        bool
	Metadata     string
	EffectiveAt  time.Time
	EffectiveDay Day
}

// CaptureHold moves money that a hold set aside.
func (c *Client) CaptureHold(ctx context.Context, capture Capture) (Receipt, error) {
	legs, err := toOptionalLegs(capture.Legs)
	if err != nil {
		return Receipt{}, err
	}
	own, err := toTransfer(Transfer{Metadata: capture.Metadata, EffectiveAt: capture.EffectiveAt, EffectiveDay: capture.EffectiveDay})
	if err != nil {
		return Receipt{}, err
	}
	isFinal := !capture.NotFinal
	request := &pb.CaptureHoldRequest{
		Payer:        capture.Payer,
		Id:           capture.Hold,
		CaptureId:    optional(capture.ID),
		Legs:         legs,
		Final:        &isFinal,
		Over:         optional(capture.Over),
		Force:        optional(capture.Force),
		Metadata:     own.Metadata,
		EffectiveAt:  own.EffectiveAt,
		EffectiveDay: own.EffectiveDay,
	}
	return c.write(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_CaptureHold{CaptureHold: request}})
}

// VoidHold gives back what is left of a hold.
func (c *Client) VoidHold(ctx context.Context, payer uint64, id string) (Receipt, error) {
	request := &pb.VoidHoldRequest{Payer: payer, Id: id}
	return c.write(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_VoidHold{VoidHold: request}})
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
	// As in its receipt.
	ExpiresAt time.Time
}

// A RecordedCapture is one capture of a hold.
type RecordedCapture struct {
	// Its own, or else the hold's.
	ID   string
	Legs []Leg
	Time time.Time
}

// FindHold looks a hold up under any account that it debits.
func (c *Client) FindHold(ctx context.Context, payer uint64, id string) (RecordedHold, error) {
	request := &pb.GetHoldRequest{Payer: payer, Id: id}
	return c.readHold(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_GetHold{GetHold: request}})
}

// FindHoldByReference finds the hold that was placed with this reference.
func (c *Client) FindHoldByReference(ctx context.Context, reference string) (RecordedHold, error) {
	request := &pb.FindRequest{Reference: reference}
	return c.readHold(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_FindHold{FindHold: request}})
}

// Holds lists the holds that are in force against an account, newest first.
func (c *Client) Holds(ctx context.Context, account uint64) ([]RecordedHold, error) {
	holds, check := []RecordedHold{}, refuseRepeats[*pb.RecordedHold]()
	for cursor := (*string)(nil); ; {
		request := &pb.ListHoldsRequest{Account: account, Cursor: cursor, Limit: pageLimit(cursor)}
		answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: &pb.StreamRequest_ListHolds{ListHolds: request}})
		next, err := nextOf(answer.GetHolds(), err)
		if err = check(answer.GetHolds().GetHolds(), err); err != nil {
			return nil, err
		}
		for _, found := range answer.GetHolds().GetHolds() {
			hold, err := fromRecordedHold(found, nil)
			if err != nil {
				return nil, err
			}
			holds = append(holds, hold)
		}
		if next == "" {
			return holds, nil
		}
		cursor = &next
	}
}

func (c *Client) readHold(ctx context.Context, request *pb.StreamRequest) (RecordedHold, error) {
	answer, err := c.ask(ctx, reads, request)
	return fromRecordedHold(answer.GetHold(), err)
}

func fromRecordedHold(found *pb.RecordedHold, err error) (RecordedHold, error) {
	receipt, err := fromHoldReceipt(found, err)
	if err != nil {
		return RecordedHold{}, err
	}
	transfer := Transfer{ID: found.Id, Legs: fromLegs(found.Legs), Metadata: found.GetMetadata(), Reference: found.GetReference()}
	transfer.Reverses, transfer.Tags = fromKey(found.Reverses), found.Tags
	hold := RecordedHold{Transfer: transfer, Receipt: receipt, State: found.Status, Captured: fromLegs(found.Captured)}
	hold.ExpiresAt = receipt.ExpiresAt
	for _, capture := range found.Captures {
		hold.Captures = append(hold.Captures, RecordedCapture{capture.Id, fromLegs(capture.Legs), fromTimestamp(capture.Timestamp)})
	}
	return hold, nil
}

// A holdOutcome is any message that has the fields of a hold's receipt.
type holdOutcome interface {
	outcome
	GetExpiresAt() uint64
}

func fromHoldReceipt(message holdOutcome, err error) (Receipt, error) {
	receipt, err := fromReceipt(message, err)
	if err == nil && receipt.Decline == nil {
		receipt.ExpiresAt = fromTimestamp(message.GetExpiresAt())
	}
	return receipt, err
}
