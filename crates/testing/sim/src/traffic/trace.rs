//! A [`Traffic`] as a trace, so that `tallydb bench` can offer the same load to real nodes.

use std::time::Duration;

use serde_json::{Value, json};
use tally_client::{AccountId, Leg};

use super::{Arrival, MERCHANT, RANGES, STRIDE, Traffic};

/// The load begins this long after the accounts are funded.
const FUNDING_TIME: Duration = Duration::from_secs(2);
/// The first id of each kind of transfer, by which `benchmarks/scarce.sh` tells them apart.
const FIRST_BYSTANDER: u64 = 1 << 31;
const FIRST_HOSTILE: u64 = 1 << 32;

impl Traffic {
    /// The load as lines of JSON. The benchmark opens every account up to the highest, so the
    /// ranges are packed closer than they are in the simulator.
    pub fn trace(&self) -> String {
        let last = MERCHANT + self.crowd;
        let (width, bank) = (last + 1, (last + 1) * RANGES + 1);
        let packed = |AccountId(id)| (id / STRIDE - 1) * width + id % STRIDE;
        let leg = |leg: &Leg| (packed(leg.account), leg.amount);
        let mut lines = vec![
            json!({"op": "header", "accounts": width * RANGES, "opening_balance": 0}),
            json!({"op": "open", "account": bank, "allow_negative": true}),
        ];
        for number in (0..=last).filter(|number| self.shape.funds(*number) > 0) {
            let (account, funds) = (packed(self.shape.account(number)), self.shape.funds(number));
            lines.push(transfer(FUNDING_TIME / 4, number, [(bank, -funds), (account, funds)]));
        }
        let (mut due, kinds) = (FUNDING_TIME, [FIRST_HOSTILE, FIRST_BYSTANDER].into_iter().cycle());
        for (Arrival { transfer: it, read, pause }, first) in self.arrivals().zip(kinds) {
            let number: u64 = it.id().to_string().parse().expect("ids are numbers");
            lines.push(transfer(due, first + number, it.legs().iter().map(leg)));
            lines.push(json!({"at_us": due.as_micros(), "op": "read", "accounts": [packed(read)]}));
            due += pause;
        }
        lines.iter().map(|line| format!("{line}\n")).collect()
    }
}

fn transfer(due: Duration, id: u64, legs: impl IntoIterator<Item = (u64, i64)>) -> Value {
    let legs =
        legs.into_iter().map(|(account, amount)| json!({"account": account, "amount": amount}));
    let (id, legs) = (format!("{id:016x}"), Vec::from_iter(legs));
    json!({"at_us": due.as_micros(), "op": "transfer", "id": id, "legs": legs})
}
