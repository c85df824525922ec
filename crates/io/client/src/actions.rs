//! Reading the action log.

use std::time::Duration;

use tally_ledger::{
    AccountId, Error, Invalid, MAX_ENTRIES,
    actions::{self, LoggedAction},
};
use tally_types::{Scan, ScanKind, Scanned, Timestamp};

use crate::{Client, Cluster, Via};

/// Part of the action log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ActionPage {
    /// Oldest first.
    pub actions: Vec<LoggedAction>,
    /// No action at or before this is still to come. It is the next page's `after`.
    pub through: Timestamp,
    /// Whether there are later actions already.
    pub has_more: bool,
}

impl<C: Cluster> Client<C> {
    /// Reads the first `limit` actions later than `after`, on one account or on anything. Actions
    /// that share a timestamp stay on one page, even if that makes it longer.
    pub async fn actions(
        &self,
        account: Option<AccountId>,
        after: Option<Timestamp>,
        limit: u32,
    ) -> Result<ActionPage, Error> {
        if !(1..=MAX_ENTRIES).contains(&limit) {
            return Err(Invalid::new("limit", format!("must be 1 to {MAX_ENTRIES}")).into());
        }
        if account.is_some_and(|account| !self.reaches(account)) {
            return Err(crate::Denial::Forbidden.into());
        }
        if let Some(after) = after {
            self.check_place_in_log(account, after).await?;
        }
        self.actions_after(account, after.unwrap_or_default(), limit).await
    }

    /// The log has entries in a gap, such as the restore's own, so a page can end there. The entry that it
    /// ended with shows that the cursor is of these books.
    async fn check_place_in_log(
        &self,
        account: Option<AccountId>,
        after: Timestamp,
    ) -> Result<(), Error> {
        let checked = self.check_moment("after", after).await;
        if matches!(&checked, Err(Error::HistoryChanged(doubt)) if doubt.field == "after") {
            let page = self.actions_after(account, after.previous(), 1).await?;
            if page.actions.first().is_some_and(|action| action.timestamp == after) {
                return Ok(());
            }
        }
        checked
    }

    async fn actions_after(
        &self,
        account: Option<AccountId>,
        after: Timestamp,
        limit: u32,
    ) -> Result<ActionPage, Error> {
        // Only a scan at `through` keeps later actions above it, so even a page that must be empty makes one.
        let now = self.any_clock().await?.latest.max(after);
        let mut page = ActionPage { actions: Vec::new(), through: now, has_more: false };
        // Rows come in order of key. Once the page is full, scans ask only for what would displace
        // its last action.
        for span in actions::spans(account) {
            let (mut rest, mut avoids_archive) = (Some(span), false);
            while let Some(span) = rest.clone() {
                // An action is a row with one version, which stays on the nodes. A scan of rows needs
                // no archive, but cannot skip the old ones.
                let (at, kind) = match avoids_archive {
                    false => (page.through, ScanKind::Versions(after)),
                    true => (now, ScanKind::Rows(MAX_ENTRIES)),
                };
                let (scanned, more) = match self.scan(span, at, kind, Via::Route).await {
                    Err(Error::Archive(_)) | Ok((Scanned::Periods(_), _)) if !avoids_archive => {
                        avoids_archive = true;
                        continue;
                    }
                    Err(Error::Invalid(_)) if after == now => {
                        return Err(Invalid::new("after", "is in the future").into());
                    }
                    scanned => scanned.map_err(Error::at_picked_timestamp)?,
                };
                let heads: Vec<_> = match scanned {
                    Scanned::Versions(all) => all.into_iter().map(|(_, it)| it.head).collect(),
                    Scanned::Rows(all) => all.into_iter().map(|(_, head)| head).collect(),
                    _ => return Err(Error::Unintelligible),
                };
                for head in
                    heads.iter().filter(|it| after < it.written && it.written <= page.through)
                {
                    let row = head.row.as_ref().ok_or(Error::Unintelligible)?;
                    page.actions.push(LoggedAction::from_row(head.written, &row.value)?);
                }
                page.keep_oldest(limit as usize);
                rest = more;
            }
        }
        Ok(page)
    }

    /// The newest action about the cluster or its tokens, if it is less than `age` old.
    pub async fn latest_cluster_action(
        &self,
        age: Duration,
    ) -> Result<Option<LoggedAction>, Error> {
        let (span, now) = (actions::cluster_span(), self.clock().await?.latest);
        let (mut scan, mut recent) = (Scan::new(span), Vec::new());
        let kind = ScanKind::Versions(now - age);
        while let Some(page) = self.next_page(&mut scan, now, kind, Via::Route).await? {
            let Scanned::Versions(versions) = page else { return Err(Error::Unintelligible) };
            recent.extend(versions.into_iter().map(|(_, version)| version));
        }
        let latest = recent.iter().max_by_key(|version| version.head.written);
        latest.map(LoggedAction::from_version).transpose()
    }
}

impl ActionPage {
    fn keep_oldest(&mut self, limit: usize) {
        self.actions.sort_by_key(|action| action.timestamp);
        let Some(last) = self.actions.get(limit - 1).map(|action| action.timestamp) else { return };
        let kept = self.actions.partition_point(|action| action.timestamp <= last);
        if kept < self.actions.len() {
            self.actions.truncate(kept);
            (self.through, self.has_more) = (last, true);
        }
    }
}
