package tallydb

import (
	"context"

	"tallydb.example/tallydb/internal/pb"
)

// FreezeAccount has the account decline transfers. Like each change in this file, it happens once for its id.
func (c *Client) FreezeAccount(ctx context.Context, account uint64, id string) (Receipt, error) {
	request := &pb.ChangeStateRequest{Account: account, Id: &id}
	return c.write(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_FreezeAccount{FreezeAccount: request}})
}

// UnfreezeAccount ends a freeze. That takes a role as high as any that set or repeated it.
func (c *Client) UnfreezeAccount(ctx context.Context, account uint64, id string) (Receipt, error) {
	request := &pb.ChangeStateRequest{Account: account, Id: &id}
	return c.write(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_UnfreezeAccount{UnfreezeAccount: request}})
}

// CloseAccount closes an account for good. It must be empty, unless its balance is to move to sweepTo.
func (c *Client) CloseAccount(ctx context.Context, account uint64, id string, sweepTo *uint64) (Receipt, error) {
	request := &pb.ChangeStateRequest{Account: account, Id: &id}
	if sweepTo != nil {
		payee := *sweepTo
		request.SweepTo = &payee
	}
	return c.write(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_CloseAccount{CloseAccount: request}})
}

// SetCreditLimit sets how far below zero the account may go.
func (c *Client) SetCreditLimit(ctx context.Context, account uint64, id string, limit int64) (Receipt, error) {
	request := &pb.SetCreditLimitRequest{Account: account, Id: &id, CreditLimit: limit}
	return c.write(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_SetCreditLimit{SetCreditLimit: request}})
}

// SetMetadata replaces the account's metadata.
func (c *Client) SetMetadata(ctx context.Context, account uint64, id, metadata string) (Receipt, error) {
	request := &pb.SetMetadataRequest{Account: account, Id: &id, Metadata: optional(metadata)}
	return c.write(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_SetMetadata{SetMetadata: request}})
}

// ClosePeriod has later transfers declined if they are dated up to this day. It is for a treasurer or an admin.
func (c *Client) ClosePeriod(ctx context.Context, id string, through Day) (Receipt, error) {
	request := &pb.ClosePeriodRequest{Id: id, Through: string(through)}
	return c.write(ctx, &pb.StreamRequest{Call: &pb.StreamRequest_ClosePeriod{ClosePeriod: request}})
}
