//! The `Ledger` service.

use tally_client::{AccountId, Client, Timestamp, TransferId};
use tally_types::limits::transaction_weight;

use super::{Api, DEFAULT_PAGE, Result, batch, convert::when};
use crate::{
    access::{Caller, OnBehalf},
    proto::*,
};

/// The most items in one request.
const MAX_BATCH: usize = 1 << 16;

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
        let batch = async {
            limit("accounts", accounts.len())?;
            let client = &caller.acting_through(self.client());
            let accounts = accounts.map(|account| Ok((account?, 1)));
            Ok(batch::each(accounts, self.timeout, |account, _| open(client, account)).await)
        };
        let results = self.metrics.observe("open_accounts", batch).await?.into_iter();
        let results = results.map(|it| Some(it.map_or_else(Problem, Opened)));
        let results = results.map(|opening| OpenAccountResult { opening }).collect();
        Ok(OpenAccountsResponse { results })
    }

    pub async fn create_transfer(&self, transfer: Transfer) -> Result<Receipt> {
        self.metrics.observe("create_transfer", commit(&self.client(), transfer)).await
    }

    pub async fn create_transfers(
        &self,
        batch: CreateTransfersRequest,
    ) -> Result<CreateTransfersResponse> {
        self.create_each(batch.transfers.into_iter().map(Ok)).await
    }

    /// As [`Self::open_each`].
    pub async fn create_each(
        &self,
        transfers: impl ExactSizeIterator<Item = Result<Transfer>>,
    ) -> Result<CreateTransfersResponse> {
        use transfer_result::Outcome::{Problem, Receipt};
        let batch = async {
            limit("transfers", transfers.len())?;
            let weighed = transfers.map(|transfer| {
                let transfer = transfer?;
                let metadata_bytes = transfer.metadata.as_ref().map_or(0, String::len);
                let weight = transaction_weight(transfer.legs.len(), metadata_bytes);
                Ok((transfer, weight))
            });
            let run = |transfer, deadline| async move {
                commit(&self.gateway.with_deadline(deadline), transfer).await
            };
            Ok(batch::each(weighed, self.timeout, run).await)
        };
        let results = self.metrics.observe("create_transfers", batch).await?.into_iter();
        let results = results.map(|it| Some(it.map_or_else(Problem, Receipt)));
        let results = results.map(|outcome| TransferResult { outcome }).collect();
        Ok(CreateTransfersResponse { results })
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

    pub async fn get_account(
        &self,
        GetAccountRequest { id, at }: GetAccountRequest,
    ) -> Result<Account> {
        let read = async {
            Account::found(id, self.client().balance(AccountId(id), when(at, None)?).await?)
        };
        self.metrics.observe("get_account", read).await
    }

    pub async fn get_balances(&self, request: GetBalancesRequest) -> Result<Balances> {
        let read = async {
            limit("accounts", request.accounts.len())?;
            let ids: Vec<_> = request.accounts.iter().copied().map(AccountId).collect();
            Ok(self.client().balances(&ids, when(request.at, request.max_staleness_ms)?).await?)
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
            let cursor = request.cursor.map(Timestamp);
            let page = self.client().statement_between(id, period, limit, cursor).await?;
            page.ok_or_else(|| Problem::no_account(request.account))
        };
        self.metrics.observe("list_entries", read).await.map(Statement::from)
    }

    pub async fn run_audit(&self, request: AuditRequest) -> Result<Audit> {
        let run = async { Ok(self.long_running_client().audit(request.at.map(Timestamp)).await?) };
        self.metrics.observe("run_audit", run).await.map(Audit::from)
    }
}

fn limit(field: &str, items: usize) -> Result<()> {
    match items {
        ..=MAX_BATCH => Ok(()),
        _ => Err(Problem::too_large(format!("`{field}` has at most {MAX_BATCH} items"))),
    }
}

async fn open(client: &Client<OnBehalf>, account: NewAccount) -> Result<OpenedAccount> {
    let id = account.id;
    let opened = client.open_account(account.try_into()?).await?;
    let status = if opened.created { "created" } else { "exists" }.into();
    Ok(OpenedAccount { id, status, timestamp: opened.timestamp.0 })
}

async fn commit(client: &Client, transfer: Transfer) -> Result<Receipt> {
    Ok(Receipt::new("committed", client.transfer(&transfer.try_into()?).await?))
}
