//! The `Actions` service.

use tally_client::AccountId;
use tally_ledger::actions;

use super::{Api, DEFAULT_PAGE, Result, cursors};
use crate::{
    access::Caller,
    proto::{ActionPage, ListActionsRequest, LoggedAction},
};

impl Api {
    pub async fn list_actions(
        &self,
        caller: &Caller,
        request: ListActionsRequest,
    ) -> Result<ActionPage> {
        let _slot = self.admit_scans(caller, 1)?;
        let start = cursors::start(request.cursor.as_deref(), request.since, request.after)?;
        let (client, limit) = (self.long_running_client(), request.limit.unwrap_or(DEFAULT_PAGE));
        Ok(client.actions(request.account.map(AccountId), start, limit).await?.into())
    }
}

impl From<tally_client::ActionPage> for ActionPage {
    fn from(page: tally_client::ActionPage) -> Self {
        let actions = page.actions.into_iter().map(LoggedAction::from).collect();
        Self {
            actions,
            through: page.through.0,
            cursor: page.cursor.to_string(),
            has_more: page.has_more,
        }
    }
}

impl From<actions::LoggedAction> for LoggedAction {
    fn from(actions::LoggedAction { timestamp, actor, operation }: actions::LoggedAction) -> Self {
        let (action, details) = operation.describe();
        Self {
            timestamp: timestamp.0,
            caller: actor.name,
            address: actor.address,
            action: action.into(),
            account: operation.account().map(|account| account.0),
            details,
            status: operation.status().into(),
        }
    }
}
