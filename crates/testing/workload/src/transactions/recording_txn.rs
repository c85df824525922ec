//! A transaction that records each of its reads and writes.

use std::{cell::RefCell, rc::Rc};

use tally_client::{Cluster, Error, KeyRange, Transaction, Transfer};

use crate::transactions::{Run, Step};

/// A run that is under way, and its transfer.
pub type OpenRun = Rc<RefCell<(Run, Option<Transfer>)>>;

pub struct RecordingTxn<C> {
    pub transaction: Transaction<C>,
    pub open_run: OpenRun,
    /// How many zero bytes most values end with. The history leaves them out.
    pub padding: usize,
}

pub fn text(bytes: Vec<u8>) -> String {
    String::from_utf8_lossy(&bytes).trim_end_matches('\0').into()
}

pub fn texts(items: Vec<(Vec<u8>, Vec<u8>)>) -> Vec<(String, String)> {
    items.into_iter().map(|(key, value)| (text(key), text(value))).collect()
}

impl<C: Cluster> RecordingTxn<C> {
    pub fn note(&self, step: Step) {
        self.open_run.borrow_mut().0.steps.push(step);
    }

    async fn note_read(&self, step: Step) -> Result<(), Error> {
        let snapshot = self.transaction.snapshot().await?;
        self.open_run.borrow_mut().0.snapshot = Some(snapshot);
        self.note(step);
        Ok(())
    }

    pub async fn get(&self, key: &str) -> Result<Option<String>, Error> {
        let value = self.transaction.get(key).await?.map(text);
        self.note_read(Step::Get(key.into(), value.clone())).await?;
        Ok(value)
    }

    pub async fn scan(
        &self,
        range: KeyRange,
        limit: usize,
    ) -> Result<Vec<(String, String)>, Error> {
        let items = texts(self.transaction.scan(range.clone(), limit).await?);
        self.note_read(Step::Scan(range, limit, items.clone())).await?;
        Ok(items)
    }

    pub fn write(&self, key: &str, value: Option<&str>) -> Result<(), Error> {
        self.note(Step::Write(key.into(), value.map(Into::into)));
        match value {
            // Some values stay small, so that a key has both kinds in turn.
            Some(value) if value.ends_with(['0', '5']) => self.transaction.put(key, value),
            Some(value) => self.transaction.put(key, value.to_owned() + &"\0".repeat(self.padding)),
            None => self.transaction.delete(key),
        }
    }

    pub fn transfer(&self, transfer: &Transfer) -> Result<(), Error> {
        self.open_run.borrow_mut().1 = Some(transfer.clone());
        self.transaction.transfer(transfer.clone())
    }
}
