//! A *salvage*: the backup of a recovered cluster that stays shut.

use tally_client::{Client, History, Salvage, with_retries};

use crate::{Error, Result, chain::Chain};

/// What the cross-check of a shut cluster may keep in memory.
const CROSS_CHECK_BYTES: usize = 256 << 20;

/// How far the books are whole, if the cluster is shut.
pub async fn find(client: &Client) -> Result<Option<Salvage>> {
    Ok(with_retries(|| client.salvage(CROSS_CHECK_BYTES)).await?)
}

/// Has the books vouch for nothing after the cut.
pub fn cut_back(books: &mut History, salvage: &Salvage, below: Option<&Chain>) -> Result<()> {
    // A later backup may have whole transactions that this cluster has lost.
    if let Some(base) = below.map(|it| it.top().timestamp).filter(|it| *it > salvage.cut) {
        return Err(Error::BeyondCut(base));
    }
    for gap in &mut books.gaps {
        gap.intact_through = gap.intact_through.min(salvage.cut);
    }
    Ok(())
}
