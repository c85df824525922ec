//! The part of the `Ledger` service that holds money and changes accounts.

use std::time::Duration;

use tally_client::{
    self as client, AccountId, CaptureOptions, Change, Denial, Error, Portion, Reference,
    TransferId, When,
};

use super::{
    Api, DEFAULT_PAGE, Result, accounts,
    convert::{self, parse_legs, when},
    cursors,
};
use crate::{access::Caller, proto::*};

const OUTRANKED: &str = "this would lift a freeze or loosen a limit that was set by a higher role, or by a token that is not confined";

impl Api {
    pub async fn place_hold(&self, hold: Hold) -> Result<HoldReceipt> {
        let place = async {
            let Hold { id, legs, expires_in_ms, metadata, reference, reverses, tags } = hold;
            let transfer =
                Transfer { id, legs, metadata, reference, reverses, tags, ..Transfer::default() };
            let client = self.client();
            let transfer = transfer.resolve(&client).await?;
            let hold = client::Hold::new(transfer, Duration::from_millis(expires_in_ms))?;
            Ok(client.hold(&hold).await?)
        };
        Ok(HoldReceipt::from(&self.metrics.observe("place_hold", place).await?))
    }

    pub async fn capture_hold(
        &self,
        caller: &Caller,
        mut request: CaptureHoldRequest,
    ) -> Result<Receipt> {
        let capture = async {
            let client = self.client();
            accounts::resolve(&client, &mut request.legs).await?;
            let options = CaptureOptions {
                over: request.over(),
                force: request.force(),
                metadata: request.metadata,
                ..CaptureOptions::default()
            };
            let options = options.with_date(super::convert::business_date(
                request.effective_at,
                request.effective_day.as_deref(),
            )?);
            let portion = match (request.amount, request.legs) {
                (None, legs) if legs.is_empty() => Portion::Whole,
                (Some(amount), legs) if legs.is_empty() => Portion::Amount(amount),
                (None, legs) => Portion::Legs(parse_legs(legs)?),
                (Some(_), _) => return Err(Problem::invalid("legs", "cannot go with `amount`")),
            };
            let (payer, id) = (AccountId(request.payer), TransferId::new(&request.id)?);
            let own_id = request.capture_id.as_deref().map(TransferId::new).transpose()?;
            let capture = client::Capture::new(own_id, request.r#final.unwrap_or(true))?;
            let receipt = if options.force {
                caller
                    .acting_through(client)
                    .capture_with(payer, &id, capture, &portion, options)
                    .await?
            } else {
                client.capture_with(payer, &id, capture, &portion, options).await?
            };
            Ok(Receipt::new("captured", receipt))
        };
        self.metrics.observe("capture_hold", capture).await
    }

    pub async fn adjust_hold(&self, request: AdjustHoldRequest) -> Result<HoldReceipt> {
        let adjust = async {
            let AdjustHoldRequest { payer, id, adjustment_id, mut legs, expires_in_ms } = request;
            let (client, hold, id) =
                (self.client(), TransferId::new(&id)?, TransferId::new(&adjustment_id)?);
            accounts::resolve(&client, &mut legs).await?;
            let legs = Some(parse_legs(legs)?).filter(|legs| !legs.is_empty());
            let lasts = expires_in_ms.map(Duration::from_millis);
            Ok(client.adjust((AccountId(payer), &hold), &id, legs.as_deref(), lasts).await?)
        };
        Ok(HoldReceipt::from(&self.metrics.observe("adjust_hold", adjust).await?))
    }

    pub async fn void_hold(&self, request: VoidHoldRequest) -> Result<Receipt> {
        let void = async {
            let (payer, id) = (AccountId(request.payer), TransferId::new(&request.id)?);
            Ok(Receipt::new("voided", self.client().void(payer, &id).await?))
        };
        self.metrics.observe("void_hold", void).await
    }

    pub async fn get_hold(&self, request: GetHoldRequest) -> Result<RecordedHold> {
        let find = async {
            let (payer, id) = (AccountId(request.payer), TransferId::new(&request.id)?);
            let found = match when(request.at, None)? {
                When::Now => self.client().find_hold_now(payer, &id).await?,
                then => self.client().find_hold(payer, &id, then).await?.transpose(),
            };
            let missing = || Problem::not_found(format!("account {payer} has no hold {id:?}"));
            let read = found.ok_or_else(missing)?;
            Ok(RecordedHold::new(&read.value, read.timestamp))
        };
        self.metrics.observe("get_hold", find).await
    }

    pub async fn find_hold(&self, FindRequest { reference }: FindRequest) -> Result<RecordedHold> {
        let find = async {
            let found = self.client().find_hold_by_reference(&Reference::new(&reference)?).await?;
            found.ok_or_else(|| {
                Problem::not_found(format!("no hold has the reference {reference:?}"))
            })
        };
        let read = self.metrics.observe("find_hold", find).await?;
        Ok(RecordedHold::new(&read.value, read.timestamp))
    }

    pub async fn list_holds(&self, request: ListHoldsRequest) -> Result<HoldPage> {
        let list = async {
            let ListHoldsRequest { account, limit, cursor, numeric_cursor } = request;
            let cursor = cursors::cursor(cursor.as_deref(), numeric_cursor)?;
            let limit = limit.unwrap_or(DEFAULT_PAGE);
            let read = self.reader().open_holds(AccountId(account), limit, cursor).await?;
            read.transpose().ok_or_else(|| Problem::no_account(account))
        };
        let read = self.metrics.observe("list_holds", list).await?;
        Ok(HoldPage::new(&read.value, read.timestamp))
    }

    pub async fn freeze_account(
        &self,
        caller: &Caller,
        request: ChangeStateRequest,
    ) -> Result<Receipt> {
        self.change_state(caller, "freeze_account", request, Change::Freeze).await
    }

    pub async fn unfreeze_account(
        &self,
        caller: &Caller,
        request: ChangeStateRequest,
    ) -> Result<Receipt> {
        self.change_state(caller, "unfreeze_account", request, Change::Unfreeze).await
    }

    pub async fn close_account(
        &self,
        caller: &Caller,
        request: ChangeStateRequest,
    ) -> Result<Receipt> {
        self.change_state(caller, "close_account", request, Change::Close).await
    }

    async fn change_state(
        &self,
        caller: &Caller,
        operation: &'static str,
        request: ChangeStateRequest,
        change: Change,
    ) -> Result<Receipt> {
        let change = match (change, request.sweep_to) {
            (change, None) => change,
            (Change::Close, Some(to)) => Change::CloseInto(AccountId(to)),
            (_, Some(_)) => return Err(Problem::invalid("sweep_to", "is only for a closing")),
        };
        self.change(caller, operation, request.account, request.id, change).await
    }

    pub async fn set_credit_limit(
        &self,
        caller: &Caller,
        request: SetCreditLimitRequest,
    ) -> Result<Receipt> {
        let change = Change::CreditLimit(request.credit_limit);
        self.change(caller, "set_credit_limit", request.account, request.id, change).await
    }

    pub async fn set_limits(&self, caller: &Caller, request: SetLimitsRequest) -> Result<Receipt> {
        let SetLimitsRequest { account, id, min_balance, max_balance, block_debits, daily_debits } =
            request;
        let block_debits = block_debits.unwrap_or_default();
        let limits = tally_client::Limits { min_balance, max_balance, block_debits, daily_debits };
        self.change(caller, "set_limits", account, id, Change::Limits(limits)).await
    }

    pub async fn set_metadata(
        &self,
        caller: &Caller,
        request: SetMetadataRequest,
    ) -> Result<Receipt> {
        let change = Change::Metadata(request.metadata.unwrap_or_default());
        self.change(caller, "set_metadata", request.account, request.id, change).await
    }

    async fn change(
        &self,
        caller: &Caller,
        operation: &'static str,
        account: u64,
        id: Option<String>,
        change: Change,
    ) -> Result<Receipt> {
        let make = async {
            // Without an id, nothing could tell a retry from a new change.
            let missing = "is required, so that a retry cannot make the change twice";
            let id = TransferId::new(&id.ok_or_else(|| Problem::invalid("id", missing))?)?;
            let client = caller.acting_through(self.client());
            let is_own = caller.tenant.is_none_or(|tenant| tenant.has(AccountId(account)));
            let may_be_outranked = is_own && change.may_lift();
            let made = client.change_account(AccountId(account), &id, change).await;
            let made = made.map_err(|error| match error {
                Error::Denied(Denial::Forbidden) if may_be_outranked => {
                    Problem::because(error, OUTRANKED)
                }
                error => error.into(),
            })?;
            Ok(Receipt::of_change(made.ok_or_else(|| Problem::no_account(account))?))
        };
        self.metrics.observe(operation, make).await
    }

    pub async fn get_metadata(&self, request: GetAccountRequest) -> Result<AccountMetadata> {
        let read = async {
            if request.effective_through.is_some() {
                return Err(Problem::invalid("effective_through", "is not for metadata"));
            }
            let read =
                self.client().metadata(AccountId(request.id), when(request.at, None)?).await?;
            let text = read.value.ok_or_else(|| Problem::no_account_yet(request.id, request.at))?;
            let metadata = convert::metadata(&text);
            Ok(AccountMetadata { timestamp: read.timestamp.0, metadata })
        };
        self.metrics.observe("get_metadata", read).await
    }
}
