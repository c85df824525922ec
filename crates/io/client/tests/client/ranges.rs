//! The list of ranges, from a directory that has too many for one reply.

use std::cell::RefCell;

use futures::executor::block_on;
use tally_client::*;
use tally_ledger::{MAX_PAGE, keys};
use tally_types::*;

use crate::nodes::{route, status};

/// The bounds of its ranges. After each page, the range that would begin the next merges away.
struct Directory(RefCell<Vec<Position>>);

impl Cluster for Directory {
    async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
        let Request::Directory(request) = request else { panic!("{request:?}") };
        let DirectoryRequest::Ranges { from, limit } = *request else { panic!("{request:?}") };
        assert!(limit <= MAX_PAGE);
        let mut bounds = self.0.borrow_mut();
        let first = bounds.partition_point(|bound| *bound <= from) - 1;
        let spans = bounds[first..].windows(2).take(limit as usize);
        let page =
            Vec::from_iter(spans.map(|it| status(route(2, 1, it[0].clone(), it[1].clone(), 1))));
        if first + page.len() + 1 < bounds.len() {
            bounds.remove(first + page.len());
        }
        Ok(Response::Ranges(page))
    }
}

#[test]
fn the_pages_join_up_though_ranges_merge_between_them() {
    let starts = (1..20_000).map(|account| keys::start_of(AccountId(account)));
    let bounds = [Position::first()].into_iter().chain(starts).chain([Position::last()]);
    let client = Client::over(Directory(RefCell::new(bounds.collect())));
    let ranges = block_on(client.reported_ranges()).unwrap();
    let bounds = client.cluster().0.borrow();
    assert!(bounds.len() < 20_000, "nothing merged");
    let listed = ranges.iter().map(|range| (&range.span().start, &range.span().end));
    assert!(listed.eq(bounds.iter().zip(&bounds[1..])));
}
