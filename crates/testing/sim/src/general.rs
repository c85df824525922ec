//! General transactions beside the ledger's traffic, and what must hold of them in the end.

use std::{rc::Rc, time::Duration};

use futures::future::{RemoteHandle, join_all};
use tally_client::{Error, Runtime};
use tally_storage::{Answer, Engine, Query};
use tally_types::Timestamp;
use tally_workload::transactions::{Environment, Workload};

use crate::{Plan, RecordingClient, Rng, World, ms};

/// How long it may take to collect everything. Shrunken limits allow thirty versions a second.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct GeneralTransactions {
    workload: Rc<Workload>,
    traffic: RemoteHandle<Vec<()>>,
    retention: Duration,
}

impl GeneralTransactions {
    /// Runs transactions through `clients` until `end`.
    pub fn start(plan: &Plan, clients: &[RecordingClient], end: Timestamp) -> Self {
        let (runtime, retention) = (clients[0].runtime().clone(), plan.layout.retention);
        clients[0].history.borrow_mut().has_general = true;
        let clock = runtime.clone();
        let workload = Workload::new(Environment {
            root: String::new(),
            accounts: plan.workload.accounts,
            nodes: plan.layout.voters + plan.layout.spares,
            retention,
            now: Box::new(move || clock.time().0),
        });
        let workload = Rc::new(workload.with_padding(plan.padding));
        let transactors = (0..plan.transactors).map(|_| {
            let (workload, clients, runtime) =
                (workload.clone(), clients.to_vec(), runtime.clone());
            let mut rng = Rng::new(runtime.random() as u64);
            async move {
                while runtime.time() < end {
                    let timeout = ms(rng.pick(&[30, 400, 2000, 2000]));
                    workload.step(&rng.pick(&clients[..5]).with_timeout(timeout).raw).await;
                    runtime.sleep(rng.any_scale(ms(400))).await;
                }
            }
        });
        let traffic = runtime.spawn(join_all(transactors));
        Self { workload, traffic, retention }
    }

    /// Learns every outcome, reads all there is before and after collection, and checks it.
    pub fn verify(self, world: &mut World) {
        world.finish(self.traffic);
        world.settle();
        let client = world.client(None);
        close(&self.workload, &client, world);
        self.workload.payments().into_iter().for_each(|payment| client.note_transfer(payment));
        if self.retention < COLLECTION_TIMEOUT {
            let last = world.time();
            world.run_until(ms(200), COLLECTION_TIMEOUT, |world| !world.has_garbage(last));
            assert!(!world.has_garbage(last), "old versions were never collected");
            close(&self.workload, &client, world);
        }
        let lies = world.history.borrow().lies.map_or(0..0, |lies| lies.since.0..lies.until.0);
        let problems = self.workload.report_with_lying_clocks(lies).problems();
        assert!(problems.is_empty(), "the history is wrong: {}", problems.join("\n"));
    }
}

/// A healed cluster must answer. But it may shed load, or be too slow for a short window.
fn close(workload: &Rc<Workload>, client: &RecordingClient, world: &mut World) {
    let (workload, client) = (workload.clone(), client.clone());
    world.finish(async move {
        while let Err(error) = workload.close(&client.raw).await {
            assert!(
                matches!(error, Error::Overloaded | Error::Invalid(_)),
                "a healed cluster answers: {error}"
            );
            client.runtime().sleep(ms(50)).await;
        }
    });
}

impl World {
    /// Whether any running node keeps a version that no read at or above `horizon` needs.
    pub fn has_garbage(&self, horizon: Timestamp) -> bool {
        let search =
            Query::Garbage { span: tally_ledger::user_keys::keys::span(), horizon, max_bytes: 1 };
        let decommissioned = self.decommissioned();
        let members = self.machines.iter().filter(|it| !decommissioned.contains(&it.id()));
        members.filter(|machine| machine.node().is_some()).any(|machine| {
            let answer = machine.disk.engine.query(&search);
            matches!(answer, Ok(Answer::Garbage { found, .. }) if !found.is_empty())
        })
    }
}
