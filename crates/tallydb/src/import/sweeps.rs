//! Sweeps whose requests are not known. Each is sent as a transfer of what it moved, which could
//! draw on credit as no sweep does.

use tally_client::{Client, Cluster, Error, Invalid, Transfer, When};
use tally_types::Map;

/// If these transfers were made in order, the place of the first that stands for a sweep, and moves
/// more than its payer has available.
pub async fn first_on_credit(
    client: &Client<impl Cluster>,
    transfers: &[(&Transfer, bool)],
) -> Result<Option<usize>, Error> {
    let sweeps = transfers.iter().filter(|(_, is_sweep)| *is_sweep);
    let payers = Vec::from_iter(sweeps.map(|(sweep, _)| sweep.payer()));
    if payers.is_empty() {
        return Ok(None);
    }
    let accounts = client.balances(&payers, When::Now).await?.value.into_iter().flatten();
    let mut available = Map::from_iter(accounts.map(|it| (it.id, i128::from(it.available))));
    Ok(transfers.iter().position(|(transfer, is_sweep)| {
        for leg in transfer.legs() {
            available.entry(leg.account).and_modify(|left| *left += i128::from(leg.amount));
        }
        *is_sweep && available.get(&transfer.payer()).is_some_and(|left| *left < 0)
    }))
}

/// What is wrong with such a line.
pub fn refusal() -> Invalid {
    Invalid::new("up_to", "the legs must be what the sweep moved, and its payer has less available")
}
