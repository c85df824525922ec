//! Keeping the order of lines that contend for an account's money or limits.
//!
//! A [round](super::rounds) has an account's holds side by side, and so the captures into one payee. They commute only if
//! all fit. Those of an export have fitted before. In any other file the first may fit and a later one not, so
//! they go in order, unless the account shows that all will.

use futures::{StreamExt, TryStreamExt, stream};
use tally_client::{Account, AccountId, Client, Error, Limits, When, with_retries};
use tally_types::Map;

use super::{PARALLEL_WRITES, line::Line, rounds::demands};

/// What a round's lines ask of one account.
#[derive(Default)]
struct Demand {
    lines: usize,
    reserved: i128,
}

impl Demand {
    fn fits(&self, account: &Account) -> bool {
        let room = i128::from(account.available) + i128::from(account.credit_limit);
        account.limits == Limits::default()
            && (account.allow_negative || self.reserved <= room.max(0))
    }
}

/// Divides the `lines` of a round into groups, each of which must be in before the next is sent.
pub async fn in_turns<'a>(client: &Client, lines: &'a [Line]) -> Result<Vec<Vec<&'a Line>>, Error> {
    let mut all = Map::<AccountId, Demand>::default();
    for (account, reserved) in lines.iter().flat_map(demands) {
        let demand = all.entry(account).or_default();
        (demand.lines, demand.reserved) = (demand.lines + 1, demand.reserved + reserved);
    }
    let shared = stream::iter(all).filter(|(_, demand)| std::future::ready(demand.lines > 1));
    let scarce = shared.map(async |(id, demand)| {
        let account = with_retries(|| client.balance(id, When::Now)).await?.value;
        Ok::<_, Error>((!account.is_some_and(|it| demand.fits(&it))).then_some((id, 0)))
    });
    let scarce: Vec<_> = scarce.buffer_unordered(PARALLEL_WRITES).try_collect().await?;
    let mut next_turn = Map::<AccountId, usize>::from_iter(scarce.into_iter().flatten());
    let mut turns = Vec::<Vec<_>>::new();
    for line in lines {
        let accounts = demands(line);
        let turn = accounts.keys().filter_map(|it| next_turn.get(it)).copied().max().unwrap_or(0);
        for account in accounts.keys() {
            next_turn.entry(*account).and_modify(|next| *next = turn + 1);
        }
        turns.resize_with(turns.len().max(turn + 1), Vec::new);
        turns[turn].push(line);
    }
    Ok(turns)
}
