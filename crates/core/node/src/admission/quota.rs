//! A rate limit on the bytes of users' keys and values that a node accepts.
//!
//! The node's other limits bound what is under way at once. Values cost little to commit and much
//! to replicate and store, so their rate is bounded too. This is a token bucket, kept as a single
//! time.

use std::time::Duration;

use tally_types::{Op, Uptime, is_collected};

/// The size of the bucket, as the time that it takes to refill.
const BURST: Duration = Duration::from_millis(250);
/// A request up to this size may use twice the burst, so that large requests cannot starve it.
const SMALL_REQUEST_BYTES: u64 = 4 << 10;

#[derive(Debug)]
pub(crate) struct Quota {
    bytes_per_second: u32,
    /// When the bytes accepted so far will have been paid for.
    spent_until: Uptime,
}

impl Quota {
    pub fn new(bytes_per_second: u32) -> Self {
        Self { bytes_per_second, spent_until: Uptime::ZERO }
    }

    /// Charges for the users' rows among `ops`. False if the quota is used up.
    pub fn spend(&mut self, ops: &[Op], now: Uptime) -> bool {
        let users = ops.iter().filter(|op| is_collected(&op.key));
        let sizes = users.map(|op| op.key.len() + op.action.value_bytes());
        match sizes.sum::<usize>() as u64 {
            0 => true,
            bytes
                if self.spent_until
                    > now + BURST * (1 + u32::from(bytes <= SMALL_REQUEST_BYTES)) =>
            {
                false
            }
            bytes => {
                let time = Duration::from_secs(bytes) / self.bytes_per_second;
                self.spent_until = self.spent_until.max(now) + time;
                true
            }
        }
    }
}

#[test]
fn a_value_is_charged_for_though_other_operations_follow_it() {
    use tally_types::{Action, COLLECTED_PREFIX, Expect, Key, Value};
    let op = |key: &[u8], action| Op { key: Key::new(key), expect: Expect::Anything, action };
    let put = Action::Put { value: Value::new(&[0; 1000]), minimum: 0 };
    let ops = [op(&[COLLECTED_PREFIX, 1], put), op(&[1], Action::ClaimId(Value::default()))];
    let mut quota = Quota::new(1000);
    assert_eq!([(); 2].map(|()| quota.spend(&ops, Uptime::ZERO)), [true, false]);
}
