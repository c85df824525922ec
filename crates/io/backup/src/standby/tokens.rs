//! Taking over the source's tokens.
//!
//! A token that was revoked after a layer is still in that layer. So a promotion takes tokens by default only from a final
//! backup, and never from an older layer than the newest.

use tally_client::Client;
use tally_types::Timestamp;

use crate::{
    Error, Result, damaged,
    loader::Loader,
    manifest::Manifest,
    task::{Answer, Call, SourceToken},
};

/// The source's tokens, and what has become of them.
#[derive(Clone, Debug)]
pub struct Tokens {
    /// The backup that has them.
    pub as_of: Timestamp,
    /// In order of name.
    pub listed: Vec<SourceToken>,
}

/// What a promotion does about tokens.
#[derive(Clone, Copy, PartialEq)]
pub enum Intent {
    Take,
    Leave,
    /// The cluster has no `certs`, so it can take none.
    OnlyList,
    /// The operator must choose.
    Ask,
}

impl Intent {
    pub fn of(client: &Client, told: Option<bool>, is_final: bool) -> Self {
        match told {
            Some(false) => Self::Leave,
            // Only a secure cluster answers a client that has credentials, and it answers no other.
            _ if client.credentials().is_none() => Self::OnlyList,
            None if !is_final => Self::Ask,
            _ => Self::Take,
        }
    }

    pub fn wants_them(self) -> bool {
        matches!(self, Self::Take | Self::OnlyList)
    }
}

/// The row of tokens in one backup.
pub struct Row(Timestamp, Vec<u8>);

impl Row {
    pub fn of(backup: &Manifest) -> Result<Option<Self>> {
        let Some(row) = &backup.tokens else { return Ok(None) };
        let unreadable = damaged(Manifest::name(backup.timestamp), "is unreadable");
        Ok(Some(Self(backup.timestamp, hex::decode(row).or(Err(unreadable))?)))
    }

    /// In a cluster that is open already, this only lists the tokens.
    pub async fn take_over(self, loader: &mut Loader<'_>) -> Result<Tokens> {
        match loader.nodes.insist(&Call::TakeOver(self.1)).await {
            Ok(Answer::TakenOver(listed)) => Ok(Tokens { as_of: self.0, listed }),
            Ok(_) => Err(Error::UNINTELLIGIBLE),
            Err(Error::Cluster(error)) => Err(Error::CutShort(error)),
            Err(error) => Err(error),
        }
    }
}
