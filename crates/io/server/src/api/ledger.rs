//! The `Ledger` service.

use std::time::Instant;

use futures::future::try_join_all;
use tally_client::{AccountId, AtomicBatch, Book, Client, Error, Reference, Timestamp, TransferId};
use tally_ledger::MAX_BATCH_TRANSFERS;

use super::{
    Api, DEFAULT_PAGE, Result,
    accounts::open,
    batch,
    convert::{effective_through, parse_day, when},
    cursors,
};
use crate::{access::Caller, proto::*, request_context::RequestContext};

/// The most items in one request.
pub const MAX_BATCH: usize = 1 << 16;
/// The most in an ordered batch, each of which may have to wait for the commit before it.
const MAX_ORDERED: usize = 1000;
/// An audit scans 64 ranges at once. At this count, one token's audits cannot fill a node's queue.
const AUDIT_SCANS: usize = 8;

impl Api {
    pub async fn open_account(
        &self,
        caller: &Caller,
        account: NewAccount,
    ) -> Result<OpenedAccount> {
        let client = caller.acting_through(self.client());
        self.metrics.observe("open_account", open(&client, account)).await
    }

    pub async fn open_accounts(
        &self,
        caller: &Caller,
        batch: OpenAccountsRequest,
    ) -> Result<OpenAccountsResponse> {
        self.open_each(caller, batch.accounts.into_iter().map(Ok)).await
    }

    /// Takes items that could not be read as well, to give each its place among the results.
    pub async fn open_each(
        &self,
        caller: &Caller,
        accounts: impl ExactSizeIterator<Item = Result<NewAccount>>,
    ) -> Result<OpenAccountsResponse> {
        use open_account_result::Opening::{Opened, Problem};
        let items = accounts.len().min(MAX_BATCH);
        let batch = async {
            limit("accounts", accounts.len(), MAX_BATCH)?;
            let accounts = accounts.map(|account| {
                let account = account?;
                let weight = account.weight();
                Ok((account, weight))
            });
            let run = |account, deadline| async move {
                self.may_go_on(caller)?;
                open(&caller.acting_through(self.client_until(deadline)), account).await
            };
            Ok(batch::each(accounts, &self.batches, self.timeout, run).await)
        };
        let results = self.metrics.observe_batch("open_accounts", items, batch).await?.into_iter();
        let results = results.map(|it| Some(it.map_or_else(Problem, Opened)));
        let results = results.map(|opening| OpenAccountResult { opening }).collect();
        Ok(OpenAccountsResponse { results })
    }

    pub async fn create_transfer(&self, caller: &Caller, transfer: Transfer) -> Result<Receipt> {
        let create = async { Ok(self.commit(caller, &self.client(), transfer).await?) };
        self.metrics.observe("create_transfer", create).await
    }

    async fn commit(
        &self,
        caller: &Caller,
        client: &Client,
        transfer: Transfer,
    ) -> std::result::Result<Receipt, Error> {
        let start = Instant::now();
        let transfer = transfer.resolve(client).await?;
        let receipt = caller.transfer(client, &transfer).await;
        self.slow.note(&transfer, receipt.as_ref(), start, RequestContext::current);
        Ok(Receipt::new("committed", receipt?))
    }

    pub async fn create_transfers(
        &self,
        caller: &Caller,
        batch: CreateTransfersRequest,
    ) -> Result<CreateTransfersResponse> {
        self.create_each(caller, batch.transfers.into_iter().map(Ok), batch.mode).await
    }

    /// As [`Self::open_each`].
    pub async fn create_each(
        &self,
        caller: &Caller,
        transfers: impl ExactSizeIterator<Item = Result<Transfer>>,
        mode: Option<String>,
    ) -> Result<CreateTransfersResponse> {
        use transfer_result::Outcome;
        let items = transfers.len().min(MAX_BATCH);
        let batch = async {
            match mode.as_deref() {
                None | Some("independent") => self.create_independently(caller, transfers).await,
                Some("ordered") => {
                    limit("transfers", transfers.len(), MAX_ORDERED)?;
                    Ok(self.create_in_order(caller, transfers).await)
                }
                Some("atomic") => self.create_atomically(caller, transfers).await,
                Some(_) => Err(Problem::invalid("mode", "must be independent, ordered or atomic")),
            }
        };
        let results =
            self.metrics.observe_batch("create_transfers", items, batch).await?.into_iter();
        let results = results.map(|it| Some(it.map_or_else(Outcome::Problem, Outcome::Receipt)));
        let results = results.map(|outcome| TransferResult { outcome }).collect();
        Ok(CreateTransfersResponse { results })
    }

    async fn create_independently(
        &self,
        caller: &Caller,
        transfers: impl ExactSizeIterator<Item = Result<Transfer>>,
    ) -> Result<Vec<Result<Receipt>>> {
        limit("transfers", transfers.len(), MAX_BATCH)?;
        let weighed = transfers.map(|transfer| {
            let transfer = transfer?;
            let weight = transfer.weight();
            Ok((transfer, weight))
        });
        let run = |transfer, deadline| async move {
            self.may_go_on(caller)?;
            Ok(self.commit(caller, &self.client_until(deadline), transfer).await?)
        };
        Ok(batch::each(weighed, &self.batches, self.timeout, run).await)
    }

    /// Whatever is wrong with one transfer fails them all.
    async fn create_atomically(
        &self,
        caller: &Caller,
        transfers: impl ExactSizeIterator<Item = Result<Transfer>>,
    ) -> Result<Vec<Result<Receipt>>> {
        limit("transfers", transfers.len(), MAX_BATCH_TRANSFERS)?;
        let (client, start) = (&self.client(), Instant::now());
        let resolving = transfers.enumerate().map(|(place, transfer)| async move {
            let resolved = async { Ok(transfer?.resolve(client).await?) };
            resolved
                .await
                .map_err(|problem: Problem| problem.within(&format!("transfers[{place}]")))
        });
        let transfers = try_join_all(resolving.collect::<Vec<_>>()).await?;
        let receipts = match &transfers[..] {
            [] => Vec::new(),
            [only] if only.is_forced() && !caller.is_treasurer() => {
                return Err(tally_client::Error::Denied(tally_client::Denial::Forbidden).into());
            }
            [only] => {
                // A refusal would not be true of a retry, and earlier releases took such a batch.
                if let Err(invalid) = only.check_shares()
                    && client.find_transfer(only.payer(), only.id()).await?.is_none()
                {
                    return Err(Problem::from(invalid).within("transfers[0]"));
                }
                let receipt = caller.transfer(client, only).await;
                self.slow.note(only, receipt.as_ref(), start, RequestContext::current);
                vec![receipt.map_err(|error| Problem::from(error).within("transfers[0]"))?]
            }
            _ => {
                let batch = AtomicBatch::new(transfers)?;
                let receipts = client.transfer_atomically(&batch).await;
                let first = receipts.as_ref().map(|all| &all[0]);
                self.slow.note(&batch.transfers()[0], first, start, RequestContext::current);
                receipts?
            }
        };
        Ok(receipts.into_iter().map(|receipt| Ok(Receipt::new("committed", receipt))).collect())
    }

    pub async fn find_transfer(
        &self,
        FindRequest { reference }: FindRequest,
    ) -> Result<RecordedTransfer> {
        let find = async {
            let found = self.client().transfer_with(&Reference::new(&reference)?).await?;
            found.map_err(Problem::not_found)
        };
        let (transfer, outcome) = self.metrics.observe("find_transfer", find).await?;
        Ok(RecordedTransfer::new(&transfer, outcome))
    }

    pub async fn get_transfer(&self, request: GetTransferRequest) -> Result<RecordedTransfer> {
        let find = async {
            let (payer, id) = (AccountId(request.payer), TransferId::new(&request.id)?);
            let found = self.client().find_transfer(payer, &id).await?;
            found.ok_or_else(|| Problem::not_found(format!("account {payer} has paid no {id:?}")))
        };
        let (transfer, outcome) = self.metrics.observe("get_transfer", find).await?;
        Ok(RecordedTransfer::new(&transfer, outcome))
    }

    pub async fn get_balances(&self, request: GetBalancesRequest) -> Result<Balances> {
        let read = async {
            limit("accounts", request.accounts.len(), MAX_BATCH)?;
            let ids: Vec<_> = request.accounts.iter().copied().map(AccountId).collect();
            let when = when(request.at, request.max_staleness_ms)?;
            Ok(match effective_through(request.effective_through.as_deref())? {
                None => self.reader().balances(&ids, when).await?,
                Some(day) => Box::pin(self.client().balances_through(&ids, day, when)).await?,
            })
        };
        let read = self.metrics.observe("get_balances", read).await?;
        let balances = request
            .accounts
            .into_iter()
            .zip(read.value)
            .map(|(account, found)| Balance { account, balance: found.map(|found| found.balance) });
        Ok(Balances { timestamp: read.timestamp.0, balances: balances.collect() })
    }

    pub async fn list_entries(&self, request: ListEntriesRequest) -> Result<Statement> {
        let read = async {
            let (id, limit) = (AccountId(request.account), request.limit.unwrap_or(DEFAULT_PAGE));
            let period = (request.after.map(Timestamp), request.through.map(Timestamp));
            let cursor = cursors::cursor(request.cursor.as_deref(), request.numeric_cursor)?;
            let client = self.reader();
            let book = Book {
                account: id,
                effective_after: parse_day("effective_after", request.effective_after.as_deref())?,
                effective_through: effective_through(request.effective_through.as_deref())?,
            };
            let page = match request.order.as_deref() {
                None | Some("newest") => {
                    client.statement_between(book, period, limit, cursor).await?
                }
                Some("oldest") => client.statement_from_oldest(book, period, limit, cursor).await?,
                Some(_) => return Err(Problem::invalid("order", "must be newest or oldest")),
            };
            let page = page.ok_or_else(|| Problem::no_account(request.account))?;
            Ok(if request.details() { client.with_details(id, page).await? } else { page })
        };
        self.metrics.observe("list_entries", read).await.map(Statement::from)
    }

    pub async fn run_audit(&self, caller: &Caller, request: AuditRequest) -> Result<Audit> {
        let run = async {
            let _slot = self.admit_scans(caller, AUDIT_SCANS)?;
            let query = tally_client::AuditQuery {
                at: request.at.map(Timestamp),
                prefix: request.prefix.clone(),
                effective_through: effective_through(request.effective_through.as_deref())?,
                group_by_depth: request.group_by_depth,
            };
            let client = self.long_running_client();
            let balance = client.trial_balance(&query, |_| ()).await?;
            let mut digest = None;
            if request.digest() {
                digest = Some(client.digest(balance.audit.timestamp).await?.to_string());
            }
            Ok(Audit { digest, ..balance.into() })
        };
        self.metrics.observe("run_audit", run).await
    }
}

fn limit(field: &str, items: usize, most: usize) -> Result<()> {
    if items > most {
        return Err(Problem::too_large(format!("`{field}` has at most {most} items")));
    }
    Ok(())
}
