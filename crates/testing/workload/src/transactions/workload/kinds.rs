//! What the workload's transactions do.

use futures::future::try_join_all;
use tally_client::{AccountId, Cluster, Error, KeyRange, Leg, Runtime, Transfer, TransferId};

use super::{Workload, below};
use crate::transactions::{RunOutcome, Step, recording_txn::RecordingTxn};

pub const REGISTERS: u64 = 6;
/// Lists in use at a time. Each list is replaced by its next generation after a while, and so stays
/// short.
const SLOTS: u64 = 4;
const NUMBERS_PER_GENERATION: u64 = 48;
const SHIFTS: u64 = 2;
const SHIFT_SIZE: usize = 3;
/// Keys, after the workload's root and in order, that divide its data about evenly.
const PIECE_BOUNDARIES: [&str; 7] =
    ["list/0", "list/1", "list/2", "list/3", "order/", "shift/0", "shift/1"];

/// A list's slot and generation.
type List = (u64, u64);

/// What one part of a transaction does. A transaction has from one to four parts.
#[derive(Debug)]
pub enum TxnKind {
    Read(List),
    Append(List),
    /// Scans this list and the next two generations.
    ScanLists(List),
    /// Joins a shift, at a random place in it, or removes a member if the shift is full.
    Staff {
        shift: u64,
        place: u64,
    },
    Put(u64),
    Delete(u64),
    Get(u64),
    ScanRegisters {
        from: u64,
        limit: usize,
    },
    /// Pays an order, after looking whether it has been paid or without.
    Pay {
        order: u64,
        looks: bool,
    },
    /// Scans all the workload's keys.
    ReadAll,
    /// Scans the same keys at one snapshot, in pieces that are all read at once.
    ReadAllInParallel,
}

impl Workload {
    pub(super) fn draw(&self, runtime: &impl Runtime) -> Vec<TxnKind> {
        let pick = |bound| below(runtime, bound);
        let list = || (pick(SLOTS), self.numbers.get() / NUMBERS_PER_GENERATION + pick(5) / 3);
        let on_lists = || match pick(5) {
            0 => TxnKind::Read(list()),
            1 => TxnKind::ScanLists(list()),
            _ => TxnKind::Append(list()),
        };
        let on_registers = || match pick(6) {
            0..=1 => TxnKind::Put(pick(REGISTERS)),
            2..=3 => TxnKind::Delete(pick(REGISTERS)),
            4 => TxnKind::Get(pick(REGISTERS)),
            _ => TxnKind::ScanRegisters { from: pick(REGISTERS), limit: 1 + pick(4) as usize },
        };
        match pick(10) {
            0..=3 => (0..=pick(4)).map(|_| on_lists()).collect(),
            4..=5 => vec![TxnKind::Staff { shift: pick(SHIFTS), place: pick(10) }],
            6..=7 => (0..=pick(4)).map(|_| on_registers()).collect(),
            _ => {
                self.orders.set(self.orders.get() + pick(2));
                let pay = TxnKind::Pay { order: self.orders.get(), looks: pick(3) > 0 };
                (0..pick(2)).map(|_| on_lists()).chain([pay]).collect()
            }
        }
    }

    pub(super) async fn act(
        &self,
        txn: &RecordingTxn<impl Cluster>,
        kinds: &[TxnKind],
    ) -> Result<(), Error> {
        let register = |register: u64| self.key(format_args!("cell/{register}"));
        for kind in kinds {
            match *kind {
                TxnKind::Read(list) => {
                    let key = self.list(list);
                    let numbers = numbers(txn.get(&key).await?.as_ref());
                    txn.note(Step::Listed(key, numbers));
                }
                TxnKind::Append(list) => {
                    let (key, number) = (self.list(list), self.fresh());
                    let old = txn.get(&key).await?.unwrap_or_default();
                    txn.write(&key, Some(&format!("{old} {number}")))?;
                    txn.note(Step::Appended(key, number));
                }
                TxnKind::ScanLists(first) => self.scan_lists(txn, first).await?,
                TxnKind::Staff { shift, place } => self.staff(txn, shift, place).await?,
                TxnKind::Put(number) => {
                    txn.write(&register(number), Some(&self.fresh().to_string()))?
                }
                TxnKind::Delete(number) => txn.write(&register(number), None)?,
                TxnKind::Get(number) => _ = txn.get(&register(number)).await?,
                TxnKind::ScanRegisters { from, limit } => {
                    txn.scan(KeyRange::between(register(from), register(REGISTERS)), limit).await?;
                }
                TxnKind::Pay { order, looks } => self.pay(txn, order, looks).await?,
                TxnKind::ReadAll => self.read_all(txn, &[]).await?,
                TxnKind::ReadAllInParallel => self.read_all(txn, &PIECE_BOUNDARIES).await?,
            }
        }
        Ok(())
    }

    /// Scans all the workload's keys, in concurrent pieces that meet at `boundaries`.
    async fn read_all(
        &self,
        txn: &RecordingTxn<impl Cluster>,
        boundaries: &[&str],
    ) -> Result<(), Error> {
        let (mut pieces, mut rest) = (Vec::new(), KeyRange::prefix(self.key("")));
        for boundary in boundaries.iter().map(|boundary| self.key(boundary)) {
            pieces.push(KeyRange::between(&rest.start, &boundary));
            rest.start = boundary.into();
        }
        let scans = pieces.into_iter().chain([rest]).map(|piece| txn.scan(piece, usize::MAX));
        let all = try_join_all(scans).await?.concat();
        for (key, value) in all.iter().filter(|(key, _)| key.contains("list/")) {
            txn.note(Step::Listed(key.clone(), numbers(Some(value))));
        }
        Ok(())
    }

    fn fresh(&self) -> u64 {
        self.numbers.replace(self.numbers.get() + 1)
    }

    fn list(&self, (slot, generation): List) -> String {
        self.key(format_args!("list/{slot}/{generation:04}"))
    }

    /// A list that a scan does not find has been read as empty, so a phantom makes a cycle.
    async fn scan_lists(
        &self,
        txn: &RecordingTxn<impl Cluster>,
        (slot, first): List,
    ) -> Result<(), Error> {
        let [keys @ .., end] = [0, 1, 2, 3].map(|ahead| self.list((slot, first + ahead)));
        let found = txn.scan(KeyRange::between(&keys[0], end), usize::MAX).await?;
        for key in keys {
            let value = found.iter().find(|(other, _)| *other == key).map(|(_, value)| value);
            txn.note(Step::Listed(key, numbers(value)));
        }
        Ok(())
    }

    async fn staff(
        &self,
        txn: &RecordingTxn<impl Cluster>,
        shift: u64,
        place: u64,
    ) -> Result<(), Error> {
        let name = self.key(format_args!("shift/{shift}/"));
        let on_duty = txn.scan(KeyRange::prefix(&name), usize::MAX).await?;
        if on_duty.len() > SHIFT_SIZE {
            txn.open_run.borrow_mut().0.outcome =
                RunOutcome::Anomalous("a shift is overfull".into());
            return Ok(());
        }
        match on_duty.len() {
            SHIFT_SIZE => txn.write(&on_duty[place as usize % SHIFT_SIZE].0, None),
            _ => txn.write(&format!("{name}{place}-{}", self.fresh()), Some("")),
        }
    }

    async fn pay(
        &self,
        txn: &RecordingTxn<impl Cluster>,
        order: u64,
        looks: bool,
    ) -> Result<(), Error> {
        let key = self.key(format_args!("order/{order}"));
        if looks && txn.get(&key).await?.is_some() {
            return Ok(());
        }
        let [payer, payee] =
            [order, order + 1].map(|n| AccountId(1 + n % self.environment.accounts));
        let legs = [Leg::new(payer, -1), Leg::new(payee, 1)];
        txn.write(&key, Some(&self.fresh().to_string()))?;
        txn.transfer(&Transfer::new(TransferId::new(&key)?, legs)?)
    }
}

fn numbers(list: Option<&String>) -> Vec<u64> {
    let words = list.into_iter().flat_map(|list| list.split_whitespace());
    words.map(|word| word.parse().unwrap_or(u64::MAX)).collect()
}
