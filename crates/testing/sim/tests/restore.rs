//! The races of a restore, which is the one thing that changes a range's past.

mod standby;

use tally_client::{AccountId, Cluster, Commit, Ending, Error, KeyRange, NewAccount, Via};
use tally_ledger::{Account, keys, user_keys};
use tally_sim::{Layout, RecordingClient, Rng, World, ms};
use tally_types::{
    BLANK_FOR, Contents, Gap, Head, Item, NameHash, NodeId, Position, Row, Timestamp, Value,
    Version, When,
};

const ALICE: AccountId = AccountId(10);
const BOB: AccountId = AccountId(20);
const BACKUP: Timestamp = Timestamp(1000);
const RESTORED: Contents = Contents::Restored { backup: BACKUP, began: Timestamp(1) };

/// An empty cluster in which Alice's range and Bob's are leased to node 1.
struct Target {
    world: World,
    client: RecordingClient,
}

impl Target {
    fn new() -> Self {
        Self::on(&Layout::plain(5))
    }

    fn on(layout: &Layout) -> Self {
        let mut world = World::new(layout, Rng::for_scenario());
        world.nodes().into_iter().for_each(|node| world.start(node));
        world.settle();
        let mut target = Self { client: world.client(None), world };
        let led = target.ask(async |client| {
            client.raw.split(BOB).await?;
            for range in client.raw.ranges().await? {
                client.raw.move_lease(range.id, NodeId(1)).await?;
            }
            Ok(())
        });
        led.unwrap();
        target.world.run_for(ms(500));
        target
    }

    fn ask<T: 'static>(
        &mut self,
        task: impl AsyncFnOnce(RecordingClient) -> Result<T, Error> + 'static,
    ) -> Result<T, Error> {
        let client = self.client.clone();
        self.world.finish(async move { task(client).await })
    }

    fn advance(&mut self, next: Contents) -> Option<Contents> {
        let advanced = self.ask(async move |client| match next {
            RESTORED => {
                let resumed = client.raw.clock().await?.earliest;
                let gap = Gap { intact_through: BACKUP, resumed, parent: NameHash::of("old") };
                client.raw.finish_restore(next, vec![gap]).await
            }
            _ => client.raw.advance_restore(next).await,
        });
        advanced.unwrap()
    }

    fn load(&mut self, layer: u32, items: Vec<Item>) -> Result<(), Error> {
        self.ask(async move |client| client.raw.load_backup_items(loading(layer), &items).await)
    }

    fn balance(&mut self, id: AccountId, when: When, via: Via) -> Result<Option<i64>, Error> {
        self.ask(async move |client| {
            let response = client.runtime().call(Account::request(id, when), via).await?;
            Ok(Account::from_response(id, response)?.value.map(|account| account.balance))
        })
    }

    fn open(&mut self, id: AccountId) -> Result<(), Error> {
        self.ask(async move |client| client.raw.open_account(NewAccount::new(id)).await.map(drop))
    }
}

fn loading(layer: u32) -> Contents {
    Contents::Loading { layer, backup: BACKUP, chain: 1 }
}

/// A version whose balance is its timestamp.
fn version(at: i64) -> Version {
    let row = Some(Row::new(Value::new(b"USD\0"), at, 0));
    Version::new(Head { written: Timestamp(at as u64), row }, 0, None)
}

fn newest(account: AccountId, at: i64) -> Item {
    Item::Version(keys::account(account), version(at))
}

#[test]
fn half_restored_books_are_not_served_even_after_a_power_cut() {
    let mut target = Target::new();
    assert_eq!([target.advance(loading(0)), target.advance(loading(1))], [None; 2]);
    target.load(1, vec![newest(ALICE, 5)]).unwrap();
    for node in target.world.nodes() {
        target.world.cut_power(node);
        target.world.start(node);
    }
    target.world.settle();
    for when in [When::Now, When::At(BACKUP), When::Within(ms(60_000))] {
        assert_eq!(target.balance(ALICE, when, Via::Route), Err(Error::Unavailable));
    }
    assert!(target.ask(async |client| client.raw.audit(Some(BACKUP)).await).is_err());
    assert_eq!(target.open(BOB), Err(Error::Unavailable));

    target.load(1, vec![newest(ALICE, 5), newest(BOB, 6)]).unwrap();
    assert_eq!(target.advance(RESTORED), None);
    assert_eq!(target.balance(BOB, When::Now, Via::Route), Ok(Some(6)));
}

#[test]
fn a_replica_that_missed_the_restore_does_not_say_that_the_books_were_empty() {
    let (mut target, past, lagger) = (Target::new(), When::At(BACKUP), NodeId(5));
    assert_eq!(target.balance(ALICE, past, Via::Node(lagger)), Ok(None));
    target.world.network.cut(&[lagger], &[1, 2, 3, 4].map(NodeId));
    assert_eq!([target.advance(loading(0)), target.advance(loading(1))], [None; 2]);
    target.load(1, vec![newest(ALICE, 5)]).unwrap();
    target.world.run_for(BLANK_FOR);
    assert_eq!(target.advance(RESTORED), None);

    assert!(target.balance(ALICE, past, Via::Node(lagger)).is_err());
    target.world.network.heal();
    // It may refuse until it has caught up and heard a safe time, but at no moment may it be wrong.
    let (client, mut asked) = (target.client.clone(), Vec::new());
    for _ in 0..500 {
        let asker = client.clone();
        asked.push(client.runtime().spawn(async move {
            let request = Account::request(ALICE, past);
            Account::from_response(ALICE, asker.runtime().call(request, Via::Node(lagger)).await?)
        }));
        target.world.run_for(ms(1));
    }
    for answer in asked {
        let answer = target.world.finish(answer).map(|read| read.value.map(|it| it.balance));
        assert!(matches!(answer, Err(_) | Ok(Some(5))), "{answer:?}");
    }
    assert_eq!(target.balance(ALICE, past, Via::Node(lagger)), Ok(Some(5)));
}

#[test]
fn late_copies_of_old_versions_do_not_take_a_balance_back() {
    let mut target = Target::new();
    assert_eq!([target.advance(loading(0)), target.advance(loading(1))], [None; 2]);
    target.load(1, vec![newest(ALICE, 5)]).unwrap();
    assert_eq!(target.advance(loading(2)), None);
    target.load(2, vec![newest(ALICE, 9)]).unwrap();
    target.load(2, vec![Item::Version(keys::account(ALICE), version(7))]).unwrap();
    assert!(target.load(1, vec![newest(ALICE, 5)]).is_err());
    assert_eq!(target.advance(loading(1)), Some(loading(2)));
    assert_eq!(target.advance(RESTORED), None);
    assert!(target.load(2, vec![newest(ALICE, 11)]).is_err());

    for (when, balance) in
        [(When::Now, 9), (When::At(Timestamp(8)), 7), (When::At(Timestamp(6)), 5)]
    {
        assert_eq!(target.balance(ALICE, when, Via::Route), Ok(Some(balance)));
    }
}

#[test]
fn a_write_that_races_with_the_shutting_either_stops_the_restore_or_is_refused() {
    let mut outcomes = Vec::new();
    for lead in 0..30 {
        let mut target = Target::new();
        let client = target.client.clone();
        let write = target.client.runtime().spawn(async move {
            client.runtime().sleep(ms(lead)).await;
            client.raw.open_account(NewAccount::new(BOB)).await
        });
        let obstacle = target.advance(loading(0));
        let written = target.world.finish(write).is_ok();
        assert_eq!(obstacle, written.then_some(Contents::Written), "after {lead} ms");
        if written {
            target.ask(async |client| client.raw.call_off_restore().await).unwrap();
            target.open(ALICE).unwrap();
        }
        outcomes.push(written);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
}

#[test]
fn of_two_restores_the_first_keeps_the_cluster() {
    let mut target = Target::new();
    assert_eq!(target.advance(loading(0)), None);
    for layer in [0, 1] {
        let rival = Contents::Loading { layer, backup: BACKUP.next(), chain: 1 };
        assert_eq!(target.advance(rival), Some(loading(0)));
    }
}

#[test]
fn a_range_takes_no_layer_of_another_chain_of_backups() {
    let mut target = Target::new();
    assert_eq!([target.advance(loading(0)), target.advance(loading(1))], [None; 2]);
    for (layer, chain) in [(1, 0), (1, 2), (2, 0), (2, 2)] {
        let rival = Contents::Loading { layer, backup: BACKUP, chain };
        assert_eq!(target.advance(rival), Some(loading(1)));
    }
}

#[test]
fn a_transaction_that_read_before_a_restore_conflicts() {
    let mut target = Target::new();
    let read = |target: &mut Target, scans: bool| {
        let built = target.ask(async move |client| {
            let txn = client.raw.begin();
            match scans {
                true => _ = txn.scan(KeyRange::prefix("v"), 10).await?,
                false => _ = txn.get("voucher").await?,
            }
            txn.put("redeemed", "")?;
            Ok(txn.finish(&client.runtime().time().0.to_be_bytes())?.unwrap())
        });
        built.unwrap()
    };
    let commit = |target: &mut Target, commit: Commit| {
        target.ask(async move |client| client.raw.commit(&commit).await).unwrap()
    };
    let early = [false, true].map(|scans| read(&mut target, scans));
    assert_eq!([target.advance(loading(0)), target.advance(loading(1))], [None; 2]);
    let voucher = user_keys::keys::row(b"voucher").unwrap();
    target.load(1, vec![Item::Version(voucher, version(10))]).unwrap();
    target.world.run_for(BLANK_FOR);
    assert_eq!(target.advance(RESTORED), None);

    assert_eq!(early.map(|it| commit(&mut target, it)), [Ending::Conflict; 2]);
    for scans in [false, true] {
        let late = read(&mut target, scans);
        assert_ne!(commit(&mut target, late), Ending::Conflict);
    }
}

#[test]
fn a_restore_splits_only_what_it_has_shut_and_both_halves_take_their_items_after_a_failover() {
    let mut target = Target::new();
    let presplit = async |client: RecordingClient| client.raw.presplit(keys::start_of(ALICE)).await;
    assert!(target.ask(presplit).is_err());
    assert_eq!(target.ask(async |client| client.raw.ranges().await).unwrap().len(), 3);

    assert_eq!([target.advance(loading(0)), target.advance(loading(1))], [None; 2]);
    let right = target.ask(presplit).unwrap().descriptor;
    assert!(right.span.start == keys::start_of(ALICE) && !right.pinned);
    target.world.cut_power(NodeId(1));
    let accounts = [AccountId(1), ALICE, BOB];
    target.load(1, accounts.map(|account| newest(account, 5)).into()).unwrap();
    assert_eq!(target.balance(ALICE, When::Now, Via::Route), Err(Error::Unavailable));
    assert_eq!(target.advance(RESTORED), None);
    for account in accounts {
        assert_eq!(target.balance(account, When::Now, Via::Route), Ok(Some(5)));
    }
}

#[test]
fn a_history_that_was_cut_before_it_was_loaded_is_read_at_every_moment() {
    let mut target = Target::new();
    assert_eq!([target.advance(loading(0)), target.advance(loading(1))], [None; 2]);
    for at in [29, 19].map(Timestamp) {
        let cut = Position { key: keys::account(ALICE), at };
        target.ask(async move |client| client.raw.presplit(cut).await).unwrap();
    }
    target.load(1, [40, 30, 20, 10].map(|at| newest(ALICE, at)).into()).unwrap();
    assert_eq!(target.advance(RESTORED), None);
    assert_eq!(target.balance(ALICE, When::Now, Via::Route), Ok(Some(40)));
    for at in [10, 19, 20, 29, 30, 39, 40] {
        let balance = target.balance(ALICE, When::At(Timestamp(at)), Via::Route);
        assert_eq!(balance, Ok(Some(at as i64 / 10 * 10)));
    }
}
