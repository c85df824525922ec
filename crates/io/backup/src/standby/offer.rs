//! The refusal of a promotion that was given no moment, and has found no final backup to open from.

use std::collections::BTreeSet;

use tally_types::{Contents, RestorePurpose, STANDBY_CHAIN, Timestamp};

use super::{Promotion, promotion::origin_in, tokens::Intent};
use crate::{
    Error, Offer, Result,
    catalog::{Catalog, Patience},
    chain::Line,
    lineage::Origin,
    loader::{Goal, Loader},
};

/// What a standby can offer. Nothing here changes it.
pub struct Search<'a, 'l> {
    pub loader: &'a mut Loader<'l>,
    pub promotion: &'a Promotion,
    /// The contents of the first range.
    pub reached: Contents,
    pub reasons: Vec<String>,
}

impl Search<'_, '_> {
    /// Names the newest moment that the standby can open. If there is none, it returns the `cause` of the refusal.
    pub async fn refuse(mut self, catalog: &Catalog, cause: Option<Error>) -> Result<Error> {
        self.reasons.extend(cause.as_ref().map(Error::to_string));
        let own = self.own(catalog).await?;
        let newest = match catalog.choose(None) {
            Ok(newest) => Some(newest),
            Err(_) => own.as_ref().and_then(|(_, origin)| catalog.newest_of(&origin.cluster)),
        };
        let mut failure = cause;
        let mut found = None;
        if let Some(newest) = newest {
            found = self.newest_sound(catalog, catalog.line_to(newest), &mut failure).await?;
        }
        let Some((at, origin)) = found.or(own) else {
            let begun = self.reached.shut_for().map_or(Timestamp::ZERO, |(backup, _)| backup);
            return Ok(failure.unwrap_or(Error::Unfinished(begun)));
        };
        let Self { loader, promotion, mut reasons, .. } = self;
        let Loader { repository, progress, .. } = *loader;
        if let Some(top) = catalog.manifest(at).ok().flatten() {
            reasons.extend(catalog.doubts(repository, top, Patience::None, progress).await?);
        }
        let is_sealed = origin.is_final;
        let origin = catalog.confirm(repository, at, origin).await?;
        if is_sealed && !origin.is_final {
            reasons.push(format!("another cluster may have gone on from backup {at}, and paid"));
        } else if !is_sealed {
            reasons
                .push(format!("backup {at} is not final, so the source may have committed more"));
        }
        let mut seen = BTreeSet::new();
        reasons.retain(|reason| seen.insert(reason.clone()));
        let intent = Intent::of(loader.client, promotion.takes_tokens, origin.is_final);
        let (lacks_after, asks_about_tokens) = (origin.lacks_after(at), intent == Intent::Ask);
        Ok(Offer { reasons, at, lacks_after, asks_about_tokens }.into())
    }

    /// The moment that the standby has in full, if it can open that.
    async fn own(&mut self, catalog: &Catalog) -> Result<Option<(Timestamp, Origin)>> {
        let Some(stage) = self.reached.stage().filter(|it| it.is_whole()) else { return Ok(None) };
        let noted = self.loader.origin(stage.backup, None).await?;
        let origin = noted.or_else(|| origin_in(catalog, stage).ok());
        Ok(origin.map(|origin| (stage.backup, origin)))
    }

    /// The newest backup of a line that the standby lacks, and whose files are all sound.
    async fn newest_sound(
        &mut self,
        catalog: &Catalog,
        mut line: Line,
        failure: &mut Option<Error>,
    ) -> Result<Option<(Timestamp, Origin)>> {
        let (reached, allow_no_keys) = (self.reached, self.promotion.target.allow_no_keys);
        let checked = reached.stage().map(|stage| stage.checked);
        let begun = reached.shut_for().map(|(backup, _)| backup);
        line.0.retain(|it| Some(it.timestamp) >= begun && Some(it.timestamp) > checked);
        while let Some(top) = line.0.last().cloned() {
            let (at, purpose) = (top.timestamp, RestorePurpose::Promoting);
            let check = async {
                let chain = &catalog.chain_under(&top)?;
                let goal = Goal { chain, chain_id: STANDBY_CHAIN, at, purpose, allow_no_keys };
                self.loader.check(reached, &goal).await.map(drop)
            };
            let Err(error) = check.await else { return Ok(Some((at, top.origin(at)))) };
            match &error {
                Error::Damaged { file, .. } => line.drop_damaged(at, file),
                Error::Cluster(_) => return Err(error),
                _ => line.0.clear(),
            }
            self.reasons.push(error.to_string());
            failure.get_or_insert(error);
        }
        Ok(None)
    }
}
