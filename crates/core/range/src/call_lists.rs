//! Clients' strong reads and plain commits, as lists on which the node's thread decides once.
//!
//! All that a replica must decide about a call is the same for every call of one list: whether the range
//! may serve, and for reads which round of leader checks they await. So the node's thread passes a list
//! to the tenure without fetching any key or transaction. The answers come back as [`Answers`](crate::Answers).

use std::sync::Arc;

use tally_txn::{Caller, Origin, TenureInput};
use tally_types::{CallId, DataRequest, Key, Request, Transaction, When};

/// A client's strong read of one row.
#[derive(Debug)]
pub struct StrongRead {
    /// The client's connection, or its relay.
    pub origin: Origin,
    /// The number that the call has there.
    pub id: CallId,
    /// The row.
    pub key: Key,
}

impl StrongRead {
    /// Whom to answer.
    pub fn caller(&self) -> Caller {
        Caller::new(self.origin, self.id)
    }

    /// The read as any other call.
    pub fn into_call(self) -> (Caller, Request) {
        (self.caller(), DataRequest::Read { key: self.key, when: When::Now }.into())
    }
}

/// A client's commit that has a few rows and rests on no read, with all that the node must know of it.
#[derive(Debug)]
pub struct PlainCommit {
    /// Whom to answer.
    pub caller: Caller,
    /// What to commit.
    pub transaction: Arc<Transaction>,
    /// The compartment of each of its rows, at the node's bulkheads.
    pub compartments: [u16; Self::MAX_ROWS],
    /// How many rows it has.
    pub rows: u8,
    /// How many of those are in the range that coordinates it.
    pub local_rows: u8,
}

impl PlainCommit {
    /// A transaction with more rows weighs more than one.
    pub const MAX_ROWS: usize = 3;

    /// The commit as any other call.
    pub fn into_call(self) -> (Caller, Request) {
        (self.caller, DataRequest::Commit(self.transaction).into())
    }
}

/// The lists that wait for a tenure's next batch. The leader has been confirmed for their reads.
#[derive(Default)]
pub(crate) struct CallLists {
    pub reads: Vec<Vec<StrongRead>>,
    commits: Vec<Vec<PlainCommit>>,
    /// The calls in all lists.
    count: usize,
}

impl CallLists {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn add_reads(&mut self, list: Vec<StrongRead>) {
        self.count += list.len();
        self.reads.push(list);
    }

    pub fn add_commits(&mut self, list: Vec<PlainCommit>) {
        self.count += list.len();
        self.commits.push(list);
    }

    /// Puts `earlier` lists ahead of these.
    pub fn put_back(&mut self, earlier: Self) {
        self.count += earlier.count;
        self.reads.splice(..0, earlier.reads);
        self.commits.splice(..0, earlier.commits);
    }

    /// Takes the commits out, as inputs of the tenure.
    pub fn take_commits(&mut self) -> impl Iterator<Item = TenureInput> {
        self.commits.iter().for_each(|list| tally_types::prefetch(&list[..]));
        let commits = self.commits.drain(..).flatten();
        commits.map(|it| TenureInput::Data(it.caller, DataRequest::Commit(it.transaction)))
    }

    pub fn into_calls(self) -> impl Iterator<Item = (Caller, Request)> {
        let commits = self.commits.into_iter().flatten().map(PlainCommit::into_call);
        commits.chain(self.reads.into_iter().flatten().map(StrongRead::into_call))
    }
}
