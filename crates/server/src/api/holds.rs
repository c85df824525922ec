//! The part of the `Ledger` service that holds money and changes accounts.

use std::time::Duration;

use tally_client::{self as ledger, AccountId, Change, HoldState, Portion, TransferId};

use super::{
    Api,
    ledger::{checked_legs, checked_transfer, no_account, receipt_as, shown_legs, when},
};
use crate::proto::*;

type Result<T> = std::result::Result<T, Problem>;

impl Api {
    pub async fn place_hold(&self, hold: Hold) -> Result<HoldReceipt> {
        let place = async {
            let Hold { id, legs, expires_in_ms, metadata } = hold;
            let transfer = checked_transfer(Transfer { id, legs, metadata })?;
            let hold = ledger::Hold::new(transfer, Duration::from_millis(expires_in_ms))?;
            Ok(self.client().hold(&hold).await?)
        };
        let placed = self.metrics.observe("place_hold", place).await?;
        let Receipt { status, timestamp, reason } = receipt_as("held", placed.receipt);
        let expires_at = reason.is_none().then_some(placed.expires().0);
        Ok(HoldReceipt { status, timestamp, reason, expires_at })
    }

    pub async fn capture_hold(&self, request: CaptureHoldRequest) -> Result<Receipt> {
        let capture = async {
            let portion = match (request.amount, request.legs) {
                (None, legs) if legs.is_empty() => Portion::Whole,
                (Some(amount), legs) if legs.is_empty() => Portion::Amount(amount),
                (None, legs) => Portion::Legs(checked_legs(legs)?),
                (Some(_), _) => return Err(Problem::invalid("legs", "cannot go with `amount`")),
            };
            let (payer, id) = (AccountId(request.payer), TransferId::new(&request.id)?);
            Ok(receipt_as("captured", self.client().capture(payer, &id, &portion).await?))
        };
        self.metrics.observe("capture_hold", capture).await
    }

    pub async fn void_hold(&self, request: VoidHoldRequest) -> Result<Receipt> {
        let void = async {
            let (payer, id) = (AccountId(request.payer), TransferId::new(&request.id)?);
            Ok(receipt_as("voided", self.client().void(payer, &id).await?))
        };
        self.metrics.observe("void_hold", void).await
    }

    pub async fn get_hold(&self, request: GetHoldRequest) -> Result<RecordedHold> {
        let find = async {
            let (payer, id) = (AccountId(request.payer), TransferId::new(&request.id)?);
            let read = self.client().find_hold(payer, &id, when(request.at, None)?).await?;
            let missing = || Problem::not_found(format!("account {payer} has no hold {id:?}"));
            Ok((read.timestamp, read.value.ok_or_else(missing)?))
        };
        let (at, (placed, state)) = self.metrics.observe("get_hold", find).await?;
        let (reason, ended_at, captured) = match &state {
            HoldState::Declined(reason) => (Some(reason.to_string()), None, Vec::new()),
            HoldState::Held => (None, None, Vec::new()),
            HoldState::Captured(at, legs) => (None, Some(at.0), shown_legs(legs)),
            HoldState::Voided(at) => (None, Some(at.0), Vec::new()),
            HoldState::Expired => (None, Some(placed.expires().0), Vec::new()),
        };
        let transfer = placed.hold.transfer();
        Ok(RecordedHold {
            status: state.as_str().into(),
            as_of: at.0,
            timestamp: placed.receipt.timestamp.0,
            expires_at: reason.is_none().then_some(placed.expires().0),
            reason,
            ended_at,
            legs: shown_legs(transfer.legs()),
            captured,
            metadata: Some(transfer.metadata().to_owned()).filter(|text| !text.is_empty()),
        })
    }

    pub async fn freeze_account(&self, request: ChangeStateRequest) -> Result<Receipt> {
        self.change("freeze_account", request.account, request.id, Change::Freeze).await
    }

    pub async fn unfreeze_account(&self, request: ChangeStateRequest) -> Result<Receipt> {
        self.change("unfreeze_account", request.account, request.id, Change::Unfreeze).await
    }

    pub async fn close_account(&self, request: ChangeStateRequest) -> Result<Receipt> {
        self.change("close_account", request.account, request.id, Change::Close).await
    }

    pub async fn set_credit_limit(&self, request: SetCreditLimitRequest) -> Result<Receipt> {
        let change = Change::CreditLimit(request.credit_limit);
        self.change("set_credit_limit", request.account, request.id, change).await
    }

    pub async fn set_metadata(&self, request: SetMetadataRequest) -> Result<Receipt> {
        let change = Change::Metadata(request.metadata.unwrap_or_default());
        self.change("set_metadata", request.account, request.id, change).await
    }

    async fn change(
        &self,
        operation: &'static str,
        account: u64,
        id: Option<String>,
        change: Change,
    ) -> Result<Receipt> {
        let make = async {
            let id = id.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
            let id = TransferId::new(&id)?;
            let made = self.client().change_account(AccountId(account), &id, change).await?;
            Ok(receipt_as("committed", made.ok_or_else(|| no_account(account))?))
        };
        self.metrics.observe(operation, make).await
    }

    pub async fn get_metadata(&self, request: GetAccountRequest) -> Result<AccountMetadata> {
        let read = async {
            let read =
                self.client().metadata(AccountId(request.id), when(request.at, None)?).await?;
            let text = read.value.ok_or_else(|| no_account(request.id))?;
            let metadata = Some(text).filter(|text| !text.is_empty());
            Ok(AccountMetadata { timestamp: read.timestamp.0, metadata })
        };
        self.metrics.observe("get_metadata", read).await
    }
}
