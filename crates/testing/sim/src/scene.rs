//! Shorthand for scripting one particular race.

use std::{
    cell::Cell,
    ops::{Deref, DerefMut},
    time::Duration,
};

use futures::future::{RemoteHandle, join_all};
use tally_client::{
    AccountId, Cluster, Error, Leg, NewAccount, Receipt, Transfer, TransferId, Via,
};
use tally_ledger::keys;
use tally_range::Replica;
use tally_types::{NodeId, RangeId, Request, Reshape, When};

use crate::{BANK, Layout, RecordingClient, Rng, World, ms};

/// A [`World`] that is up and running, with some funded accounts and a client.
pub struct Scene {
    world: World,
    /// The client that pays and reads. It can reach every node.
    pub client: RecordingClient,
    ids: Cell<u64>,
}

/// How a payment went.
#[derive(Debug)]
pub struct Paid {
    /// The answer.
    pub result: Result<Receipt, Error>,
    /// How long it took to come.
    pub took: Duration,
}

impl Scene {
    /// What each account starts with.
    pub const FUNDS: i64 = 1_000_000;

    /// A cluster in which each of `accounts`, all above [`BANK`], has a range of its own, leased to
    /// the node named with it. The directory and the bank are leased to node 1.
    pub fn new(layout: &Layout, accounts: &[(u64, u16)]) -> Self {
        Self::without(layout, accounts, &[])
    }

    /// As [`Self::new`], but the spares in `absent` have never been started.
    pub fn without(layout: &Layout, accounts: &[(u64, u16)], absent: &[NodeId]) -> Self {
        let mut world = World::new(layout, Rng::for_scenario());
        let present = layout.nodes().into_iter().filter(|node| !absent.contains(node));
        present.for_each(|node| world.start(node));
        world.settle();
        let mut scene = Self { client: world.client(None), world, ids: Cell::default() };
        scene.ask(async |client| {
            client.open(NewAccount { allow_negative: true, ..NewAccount::new(BANK) }).await
        });
        for &(account, _) in accounts {
            scene.ask(async move |client| {
                client.open(NewAccount::new(AccountId(account))).await?;
                client.raw.split(AccountId(account)).await
            });
            scene.pay(BANK.0, account, Self::FUNDS).result.expect("a healthy cluster commits");
        }
        let ranges = accounts.iter().map(|&(account, node)| (scene.range_of(account), node));
        let mut leases: Vec<_> = ranges.collect();
        leases.extend([(RangeId::DIRECTORY, 1), (RangeId::FIRST_DATA, 1)]);
        for (range, node) in leases {
            scene.ask(async move |client| client.raw.move_lease(range, NodeId(node)).await);
        }
        scene.settle();
        // The client learns the new routes.
        accounts.iter().for_each(|&(account, _)| assert_eq!(scene.balance(account), Self::FUNDS));
        scene
    }

    /// Has the client do something that must succeed.
    pub fn ask<T: 'static>(
        &mut self,
        task: impl AsyncFnOnce(RecordingClient) -> Result<T, Error> + 'static,
    ) -> T {
        let client = self.client.clone();
        self.finish(async move { task(client).await }).expect("the request must succeed")
    }

    /// A strong read that must succeed.
    pub fn balance(&mut self, account: u64) -> i64 {
        let read =
            self.ask(async move |client| client.read(&[AccountId(account)], When::Now).await);
        read[0].expect("the account is open")
    }

    /// Sends a transfer, and waits for the answer.
    pub fn pay(&mut self, from: u64, to: u64, amount: i64) -> Paid {
        let payment = self.begin_paying(from, to, amount);
        self.finish(payment)
    }

    /// Sends a transfer, whose answer [`World::finish`] waits for.
    pub fn begin_paying(&self, from: u64, to: u64, amount: i64) -> RemoteHandle<Paid> {
        self.client.runtime().spawn(self.payment(from, to, amount))
    }

    /// Pays one cent `count` times, `gap` apart, without waiting for answers in between.
    pub fn keep_paying(&mut self, from: u64, to: u64, count: u32, gap: Duration) -> Vec<Paid> {
        let payments = (0..count).map(|number| {
            let (runtime, payment) = (self.client.runtime().clone(), self.payment(from, to, 1));
            async move {
                runtime.sleep(gap * number).await;
                payment.await
            }
        });
        let payments = join_all(payments);
        self.finish(payments)
    }

    /// The node that serves an account, and its replica.
    pub fn serving(&self, account: u64) -> Option<(NodeId, &Replica)> {
        let key = keys::account(AccountId(account));
        let mut leaseholders = self.leaseholders().into_iter();
        leaseholders.find(|(_, replica)| replica.descriptor().span.contains_key(&key))
    }

    /// The node that serves an account.
    pub fn leaseholder(&self, account: u64) -> Option<NodeId> {
        self.serving(account).map(|(node, _)| node)
    }

    /// Gives the lease of an account's range to a node. The directory is not asked, so this works on any clocks.
    pub fn hand_lease(&mut self, account: u64, to: NodeId) {
        let position = keys::start_of(AccountId(account));
        let holds = |world: &World| {
            let mut its = world.replicas().filter(|(node, _)| *node == to);
            its.find(|(_, it)| it.descriptor().span.contains(&position))
                .map(|(_, it)| (it.descriptor().id, it.tenure().is_some()))
        };
        let (range, _) = holds(self).expect("the node has a replica");
        let change = Box::new(Reshape::Lease { range, to });
        let request = Request::Reshape { position: position.clone(), change };
        let runtime = self.client.runtime().clone();
        self.finish(async move { runtime.call(request, Via::Route).await }).expect("it moves");
        assert!(self.run_until(ms(1), ms(2000), |world| holds(world) == Some((range, true))));
    }

    /// The range of an account, as the replica with the newest descriptor has it.
    pub fn range_of(&self, account: u64) -> RangeId {
        let key = keys::account(AccountId(account));
        let descriptors = self.replicas().map(|(_, replica)| replica.descriptor());
        let holding = descriptors.filter(|descriptor| descriptor.span.contains_key(&key));
        holding.max_by_key(|descriptor| descriptor.generation).expect("a node is running").id
    }

    fn payment(&self, from: u64, to: u64, amount: i64) -> impl Future<Output = Paid> + use<> {
        let id = TransferId::new(&self.ids.replace(self.ids.get() + 1).to_string());
        let legs = [Leg::new(AccountId(from), -amount), Leg::new(AccountId(to), amount)];
        let transfer = id.and_then(|id| Transfer::new(id, legs)).expect("a valid transfer");
        let client = self.client.clone();
        async move {
            let start = client.runtime().time();
            let result = client.transfer(&transfer).await;
            Paid { result, took: client.runtime().time() - start }
        }
    }
}

impl Deref for Scene {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Scene {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}
