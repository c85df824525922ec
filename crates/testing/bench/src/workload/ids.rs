//! The ids that transfers are given.

use std::time::SystemTime;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tally_ledger::{AccountId, Leg, Transfer, TransferId};
use uuid::{Builder, Uuid};

/// What a transfer's id looks like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum IdFormat {
    /// 16 hex digits that look random
    Hex,
    /// A random UUID (version 4), of 36 characters
    Uuid,
    /// A time-ordered UUID (version 7), of 36 characters: the millisecond, and then random bits
    Uuid7,
}

/// Gives one thread's transfers ids that never repeat within a run.
pub struct Ids {
    format: IdFormat,
    next: u64,
    stride: u64,
    /// Apart from the workload's generator, so that the format changes nothing else in a run.
    rng: SmallRng,
}

impl Ids {
    /// Each of `stride` threads starts from a `first` of its own, and those are consecutive.
    pub fn new(format: IdFormat, first: u64, stride: u64) -> Self {
        Self { format, next: first, stride, rng: SmallRng::seed_from_u64(first) }
    }

    pub fn name(&mut self, legs: impl IntoIterator<Item = Leg>) -> Transfer {
        let mut buffer = Uuid::encode_buffer();
        let id = TransferId::new(self.write_next(&mut buffer));
        id.and_then(|id| Transfer::new(id, legs)).expect("workloads keep the rules")
    }

    pub fn pay(&mut self, payer: AccountId, payee: AccountId, amount: i64) -> Transfer {
        self.name([Leg::new(payer, -amount), Leg::new(payee, amount)])
    }

    fn write_next<'a>(&mut self, buffer: &'a mut [u8]) -> &'a str {
        let uuid = match self.format {
            IdFormat::Hex => {
                let number = self.next.wrapping_mul(0x9e37_79b9_7f4a_7c15);
                self.next = self.next.wrapping_add(self.stride);
                return &Uuid::from_u64_pair(number, 0).simple().encode_lower(buffer)[..16];
            }
            IdFormat::Uuid => Builder::from_random_bytes(self.rng.random()),
            IdFormat::Uuid7 => {
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                Builder::from_unix_timestamp_millis(now.as_millis() as u64, &self.rng.random())
            }
        };
        uuid.as_uuid().hyphenated().encode_lower(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(ids: &mut Ids) -> String {
        ids.write_next(&mut Uuid::encode_buffer()).to_owned()
    }

    #[test]
    fn each_format_has_its_shape() {
        assert_eq!(next(&mut Ids::new(IdFormat::Hex, 1, 1)), "9e3779b97f4a7c15");
        for (format, version) in [(IdFormat::Uuid, 4), (IdFormat::Uuid7, 7)] {
            let id = next(&mut Ids::new(format, 1, 1));
            assert_eq!((id.len(), Uuid::parse_str(&id).unwrap().get_version_num()), (36, version));
        }
    }

    #[test]
    fn time_ordered_ids_rise_from_one_millisecond_to_the_next() {
        let mut ids = Ids::new(IdFormat::Uuid7, 1, 1);
        let spaced = (0..20).map(|_| {
            std::thread::sleep(std::time::Duration::from_millis(2));
            next(&mut ids)
        });
        assert!(spaced.is_sorted());
    }
}
