//! From when on a recovered cluster may have lost users' keys.

use std::{sync::Arc, time::Duration};

use tally_ledger::cross_check::Exposure;
use tally_types::{Descriptor, RangeId, Span, Timestamp};

fn second(seconds: u64) -> Timestamp {
    Timestamp::ZERO + Duration::from_secs(seconds)
}

fn range(lost_after: Option<Timestamp>) -> Arc<Descriptor> {
    let range = Descriptor::new(RangeId::FIRST_DATA, Span::of_schemas(), Vec::new());
    Arc::new(Descriptor { lost_after, ..range })
}

#[test]
fn the_way_back_leads_to_the_range_that_kept_least() {
    let ranges = [Some(second(9)), None, Some(second(5))].map(range);
    assert_eq!(Exposure::new(&ranges, second(1)).keys_after, Some(second(5)));
    assert_eq!(Exposure::new(&ranges[1..2], second(1)).keys_after, None);
}
