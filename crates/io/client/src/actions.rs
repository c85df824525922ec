//! Reading the action log.

use std::time::Duration;

use tally_ledger::{
    AccountId, Cursor, Error, Invalid, Listing, MAX_ENTRIES, Start,
    actions::{self, LoggedAction},
    keys,
};
use tally_types::{History, Scan, ScanKind, Scanned, Timestamp};

use crate::{Client, Cluster, Via, history::place_of};

/// Part of the action log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ActionPage {
    /// Oldest first.
    pub actions: Vec<LoggedAction>,
    /// No action at or before this is still to come.
    pub through: Timestamp,
    /// Where the next page begins.
    pub cursor: Cursor,
    /// Whether there are later actions already.
    pub has_more: bool,
}

impl<C: Cluster> Client<C> {
    /// Reads the first `limit` actions from `start`, on one account or on anything. Actions
    /// that share a timestamp stay on one page, even if that makes it longer.
    pub async fn actions(
        &self,
        account: Option<AccountId>,
        start: Option<Start>,
        limit: u32,
    ) -> Result<ActionPage, Error> {
        if !(1..=MAX_ENTRIES).contains(&limit) {
            return Err(Invalid::new("limit", format!("must be 1 to {MAX_ENTRIES}")).into());
        }
        if account.is_some_and(|account| !self.reaches(account)) {
            return Err(crate::Denial::Forbidden.into());
        }
        let position = account.map_or(keys::span().start, keys::start_of);
        loop {
            let history = self.history_from(position.clone(), Via::Route).await?;
            // Only a reader of the whole log is given the actions about the cluster.
            if let (None, None, Some(Start::Cursor(cursor))) =
                (account, self.cluster.tenant(), start)
                && cursor.is_of_related_log(&history)
            {
                cursor.check_cluster_actions(&history, &cluster_actions(self).await?)?;
            }
            let after = place_of(self, start, Listing::Actions, &history)?.unwrap_or_default();
            let page = actions_after(self, &history, account, after, limit).await;
            let page = page.map_err(|it| it.blaming(start.map_or("since", |it| it.field())))?;
            // A restore may have filled a blank cluster meanwhile.
            if !history.is_blank
                || self.history_from(position.clone(), Via::Route).await?.began == history.began
            {
                return Ok(page);
            }
        }
    }

    /// The newest action about the cluster or its tokens, if it is less than `age` old.
    pub async fn latest_cluster_action(
        &self,
        age: Duration,
    ) -> Result<Option<LoggedAction>, Error> {
        let (span, now) = (actions::cluster_span(), self.clock_for_notes().await?.latest);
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

async fn actions_after<C: Cluster>(
    client: &Client<C>,
    history: &History,
    account: Option<AccountId>,
    after: Timestamp,
    limit: u32,
) -> Result<ActionPage, Error> {
    // Only a scan at `through` keeps later actions above it, so even a page that must be empty makes one.
    let now = client.clock_for_notes().await?.latest.max(after);
    let cursor = Cursor::new(Listing::Actions, history, now);
    let mut page = ActionPage { actions: Vec::new(), through: now, cursor, has_more: false };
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
            let (scanned, more) = match client.scan(span, at, kind, Via::Route).await {
                Err(Error::Archive(_)) | Ok((Scanned::Periods(_), _)) if !avoids_archive => {
                    avoids_archive = true;
                    continue;
                }
                Err(Error::Invalid(_)) if after == now => {
                    return Err(Invalid::new("since", "is in the future").into());
                }
                scanned => scanned.map_err(Error::at_picked_timestamp)?,
            };
            let heads: Vec<_> = match scanned {
                Scanned::Versions(all) => all.into_iter().map(|(_, it)| it.head).collect(),
                Scanned::Rows(all) => all.into_iter().map(|(_, head)| head).collect(),
                _ => return Err(Error::Unintelligible),
            };
            for head in heads.iter().filter(|it| after < it.written && it.written <= page.through) {
                let row = head.row.as_ref().ok_or(Error::Unintelligible)?;
                page.actions.push(LoggedAction::from_row(head.written, &row.value)?);
            }
            page.keep_oldest(limit as usize);
            rest = more;
        }
    }
    Ok(page)
}

/// Every action about the cluster or its tokens, in no order.
async fn cluster_actions<C: Cluster>(client: &Client<C>) -> Result<Vec<LoggedAction>, Error> {
    let (now, kind) = (client.clock_for_notes().await?.latest, ScanKind::Rows(MAX_ENTRIES));
    let (mut scan, mut logged) = (Scan::new(actions::cluster_span()), Vec::new());
    while let Some(page) = client
        .next_page(&mut scan, now, kind, Via::Route)
        .await
        .map_err(Error::at_picked_timestamp)?
    {
        let Scanned::Rows(rows) = page else { return Err(Error::Unintelligible) };
        for (_, head) in rows {
            let row = head.row.as_ref().ok_or(Error::Unintelligible)?;
            logged.push(LoggedAction::from_row(head.written, &row.value)?);
        }
    }
    Ok(logged)
}

impl ActionPage {
    fn keep_oldest(&mut self, limit: usize) {
        self.actions.sort_by_key(|action| action.timestamp);
        let Some(last) = self.actions.get(limit - 1).map(|action| action.timestamp) else { return };
        let kept = self.actions.partition_point(|action| action.timestamp <= last);
        if kept < self.actions.len() {
            self.actions.truncate(kept);
            (self.through, self.cursor, self.has_more) = (last, self.cursor.back_to(last), true);
        }
    }
}
