package tallydb

import (
	"context"
	"time"

	"tallydb.example/tallydb/internal/pb"
)

// OpenNamedAccount opens an account with a name, which is unique and never changes, and returns its
// number. If the account's ID is zero, the cluster picks one.
func (c *Client) OpenNamedAccount(ctx context.Context, name string, account NewAccount) (uint64, error) {
	request := toNewAccount(account)
	request.Name = &name
	if account.ID == 0 {
		request.Id = nil
	}
	answer, err := c.ask(ctx, writes, &pb.StreamRequest{Call: &pb.StreamRequest_OpenAccount{OpenAccount: request}})
	return answer.GetOpened().GetId(), err
}

// FindAccount reads the account that has this name.
func (c *Client) FindAccount(ctx context.Context, name string, at time.Time) (Account, error) {
	request := &pb.FindAccountRequest{Name: name, At: toTimestamp(at)}
	answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: &pb.StreamRequest_FindAccount{FindAccount: request}})
	return fromAccount(answer.GetAccount(), err)
}

// Accounts lists the accounts whose names begin with this prefix, in order of name.
func (c *Client) Accounts(prefix string) *List[Account] {
	return newList(fromAccount, func(ctx context.Context, cursor *string) ([]*pb.Account, string, error) {
		request := &pb.ListAccountsRequest{Prefix: prefix, Cursor: cursor, Limit: pageLimit(cursor)}
		answer, err := c.ask(ctx, reads, &pb.StreamRequest{Call: &pb.StreamRequest_ListAccounts{ListAccounts: request}})
		return answer.GetAccounts().GetAccounts(), answer.GetAccounts().GetNext(), err
	})
}
