package tallydb

import (
	"context"

	"tallydb.example/tallydb/internal/pb"
)

// Limits are an account's. One that is nil is not set. A write that would break one is declined, unless it is forced.
type Limits struct {
	// No debit or hold may take what is available below this.
	MinBalance *int64
	// No credit may take the balance above this.
	MaxBalance *int64
	// Whether every debit, hold and capture is declined. Credits go on.
	BlockDebits bool
	// No debit or hold may take the day's debits, together with all that is held, above this.
	DailyDebits *int64
}

// Limit gives an amount for one of the Limits.
func Limit(amount int64) *int64 { return &amount }

// SetLimits replaces the account's limits, once for its id. Loosening one takes a role as high as any that set or
// repeated it.
func (c *Client) SetLimits(ctx context.Context, account uint64, id string, limits Limits) (Receipt, error) {
	// The stream may still be encoding the request when a caller that gave up changes its amounts.
	own := func(amount *int64) *int64 {
		if amount == nil {
			return nil
		}
		return Limit(*amount)
	}
	request := &pb.SetLimitsRequest{
		Account:     account,
		Id:          &id,
		MinBalance:  own(limits.MinBalance),
		MaxBalance:  own(limits.MaxBalance),
		BlockDebits: &limits.BlockDebits,
		DailyDebits: own(limits.DailyDebits),
	}
	return c.write(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_SetLimits{SetLimits: request}})
}
