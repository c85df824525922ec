//! A tenant and an unconfined caller race for a name or a reference.

use std::{cell::Cell, rc::Rc, time::Duration};

use tally_client::{
    AccountId, AccountSpec, AtomicBatch, Cluster, Error, Hold, Leg, Mediator, NewAccount, Reason,
    Reference, Status, Tenant, Transfer, TransferId, Via,
};
use tally_ledger::{Census, Namespaces, Opening, Sequence, Sequenced};
use tally_sim::{Layout, Scene, SimClient};
use tally_types::{DataRequest, Failure, Gap, NameHash, Request, Response, Timestamp, Transaction};

/// The tenant has Alice and Bob.
const SPAN: &str = "10-29";
const ALICE: u64 = 10;
const BOB: u64 = 20;
const STRANGER: u64 = 30;

const TAKEN: Status =
    Status::Declined { account: AccountId(ALICE), reason: Reason::ReferenceTaken };

fn scene() -> Scene {
    Scene::new(&Layout::plain(3), &[(ALICE, 2), (BOB, 3), (STRANGER, 1), (STRANGER + 10, 1)])
}

fn payment(id: &str, from: u64, reference: &str) -> Transfer {
    let legs = [Leg::new(AccountId(from), -1), Leg::new(AccountId(from + 10), 1)];
    let transfer = Transfer::new(TransferId::new(id).unwrap(), legs).unwrap();
    transfer.with_reference(Reference::new(reference).unwrap())
}

/// The caller that loses a race, and the one that wins it.
type Callers = [Option<Tenant>; 2];

/// Commits a rival's request through another gateway, just ahead of the first commit that passes through.
struct Overtaken(SimClient, Cell<Option<(Option<Tenant>, Request)>>);

impl Cluster for Overtaken {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        if let Request::Data(DataRequest::Commit(_)) = request
            && let Some((caller, rival)) = self.1.take()
        {
            Mediator::new(Vec::new).call(caller, &self.0, rival, via).await?;
        }
        self.0.call(request, via).await
    }
}

/// The answer to a caller's `own` request, which a `rival` overtakes at the last moment.
fn overtaken(
    scene: &mut Scene,
    [loser, winner]: Callers,
    own: Request,
    rival: Request,
) -> Response {
    let cluster = Overtaken(scene.client.runtime().clone(), Some((winner, rival)).into());
    let call = async move { Mediator::new(Vec::new).call(loser, &cluster, own, Via::Route).await };
    scene.finish(call).unwrap()
}

/// Each race, with the account that the winner uses, and whether the loser's text is still free.
fn races() -> [(Callers, u64, bool); 4] {
    let (tenant_loses, tenant_wins) = ([SPAN.parse().ok(), None], [None, SPAN.parse().ok()]);
    let stranger_wins = [None, "30-49".parse().ok()];
    [
        (tenant_loses, ALICE, false),
        (tenant_loses, STRANGER, true),
        (tenant_wins, ALICE, false),
        (stranger_wins, STRANGER, true),
    ]
}

#[test]
fn a_reference_that_was_just_taken_stops_a_payment_only_within_one_span() {
    for (callers, rival, is_free) in races() {
        let status = if is_free { Status::Committed } else { TAKEN };
        let mut scene = scene();
        let own = |reference: &str| payment(&format!("own-{reference}"), ALICE, reference);
        let mut race = |request, reference| {
            overtaken(&mut scene, callers, request, payment(reference, rival, reference).request())
        };
        for (transfer, reference) in [(own("a"), "a"), (own("b").up_to().unwrap(), "b")] {
            let receipt = transfer.receipt(race(transfer.request(), reference));
            assert_eq!(receipt.unwrap().status, status);
        }

        let hold = Hold::new(own("c"), Duration::from_secs(60)).unwrap();
        assert_eq!(hold.placed(race(hold.request(), "c")).unwrap().receipt.status, status);

        let batch = AtomicBatch::new(vec![own("d"), own("e")]).unwrap();
        assert_eq!(own("d").receipt(race(batch.request(), "d")).unwrap().status, status);

        let transfers = [own("f"), own("g")];
        let sequence = Sequence::longest(&transfers).unwrap();
        match sequence.outcome(&race(sequence.request(), "g")).unwrap() {
            Sequenced::Committed(_) => assert_eq!(status, Status::Committed),
            stopped => assert_eq!(stopped, Sequenced::StoppedAt(1, Some(status))),
        }
    }
}

#[test]
fn a_name_that_was_just_taken_stops_an_opening_only_within_one_span() {
    for (callers, rival, is_free) in races() {
        let mut scene = scene();
        let spec = AccountSpec::named(format!("name-{rival}").parse().unwrap());
        let own =
            spec.opening(AccountId(BOB + 1), callers[0].map(Tenant::namespace)).request(rival);
        let answer = overtaken(
            &mut scene,
            callers,
            own,
            spec.opening(AccountId(rival + 1), callers[1].map(Tenant::namespace)).request(0),
        );
        assert_eq!(Opening::created_at(answer).unwrap().is_some(), is_free);
    }
}

/// Bug 1224. The first use of the wider token is a look-up, whose answer its client keeps.
#[test]
fn a_name_that_a_wider_token_has_found_is_taken_for_a_gateway_that_knows_only_the_shorter() {
    let mut scene = scene();
    let [short, wide] = [SPAN, "10-49"].map(|span| span.parse::<Tenant>().ok());
    let opening = |name: &str, id, tenant: Option<Tenant>| {
        let spec = AccountSpec::named(name.parse().unwrap());
        spec.opening(AccountId(id), tenant.map(Tenant::namespace)).request(id)
    };
    let cluster = scene.client.runtime().clone();
    let answer = scene.finish(async move {
        let [one, other] = [(); 2].map(|()| Mediator::new(Vec::new));
        one.call(None, &cluster, opening("fees", STRANGER + 1, None), Via::Route).await?;
        one.call(short, &cluster, opening("till", BOB + 1, short), Via::Route).await?;
        let key = tally_ledger::keys::name("fees", wide.map(Tenant::namespace));
        let read = DataRequest::Read { key, when: tally_types::When::Now };
        other.call(wide, &cluster, read.into(), Via::Route).await?;
        one.call(short, &cluster, opening("fees", BOB + 2, short), Via::Route).await
    });
    assert_eq!(Opening::namesake(&answer.unwrap()), Some(AccountId(STRANGER + 1)));
}

/// Commits a tenant's request as format 10 did, which kept no list of spans.
fn commit_unlisted(scene: &mut Scene, request: Request) {
    let Request::Data(DataRequest::Commit(sent)) = request else { panic!("{request:?}") };
    let (mut moved, tenant) = (Transaction::clone(&sent), SPAN.parse::<Tenant>().unwrap());
    for op in &mut moved.ops {
        if let Some([own, _]) = tenant.own_and_common(&op.key) {
            op.key = own;
        }
    }
    let (cluster, request) = (scene.client.runtime().clone(), DataRequest::Commit(moved.into()));
    scene.finish(async move { cluster.call(request.into(), Via::Route).await }).unwrap();
}

/// Fails the scans of the census, if it is to stay unfinished.
struct Stalling(SimClient, bool);

impl Cluster for Stalling {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        if self.1 && via == Via::RouteBriefly {
            return Err(Failure::Unavailable);
        }
        self.0.call(request, via).await
    }
}

/// Bug 364.
#[test]
fn a_tenant_whose_span_is_unknown_keeps_its_names_and_references() {
    for is_census_stalled in [false, true] {
        let mut scene = scene();
        let send = |scene: &mut Scene, holder: Option<Tenant>, request| {
            let cluster = Stalling(scene.client.runtime().clone(), is_census_stalled);
            let mediator = Mediator::new(move || Vec::from_iter(holder));
            let call = async move { mediator.call(None, &cluster, request, Via::Route).await };
            scene.finish(call).map_err(Error::from)
        };
        let pay = |scene: &mut Scene, holder, transfer: Transfer| {
            Ok(transfer.receipt(send(scene, holder, transfer.request())?)?.status)
        };
        let opening = |account, namespace| {
            let spec = AccountSpec::named("till".parse().unwrap());
            spec.opening(AccountId(account), namespace).request(account)
        };
        let is_refused = |error| matches!(error, Error::Invalid(it) if it.is_premature);
        for reference in ["order", "shared"] {
            commit_unlisted(&mut scene, payment(reference, ALICE, reference).request());
        }
        commit_unlisted(&mut scene, opening(BOB + 1, Some(AccountId(ALICE))));
        let (cluster, old) = (scene.client.runtime().clone(), payment("old", STRANGER, "shared"));
        let request = old.request();
        scene.finish(async move { cluster.call(request, Via::Route).await }).unwrap();

        // The span reaches at least as far as the accounts that its rows lead to.
        assert_eq!(pay(&mut scene, None, payment("again", ALICE, "order")), Ok(TAKEN));
        let opened = |answer| Opening::created_at(answer).unwrap().is_some();
        assert!(!opened(send(&mut scene, None, opening(ALICE + 1, None)).unwrap()));

        let strangers = payment("beyond", STRANGER, "order");
        assert!(is_refused(pay(&mut scene, None, strangers.clone()).unwrap_err()));
        assert!(is_refused(send(&mut scene, None, opening(BOB + 2, None)).unwrap_err()));

        assert!(opened(send(&mut scene, None, opening(ALICE - 1, None)).unwrap()));
        assert_eq!(pay(&mut scene, None, payment("new", ALICE, "orde")), Ok(Status::Committed));
        assert_eq!(pay(&mut scene, None, old), Ok(Status::Committed));
        let taken =
            Status::Declined { account: AccountId(STRANGER), reason: Reason::ReferenceTaken };
        assert_eq!(pay(&mut scene, None, payment("second", STRANGER, "shared")), Ok(taken));
        assert_eq!(pay(&mut scene, SPAN.parse().ok(), strangers), Ok(Status::Committed));
    }
}

/// Fails every scan of a whole index, if the census is to stay unfinished however hard it is tried.
struct Stuck(SimClient, bool);

impl Cluster for Stuck {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        match &request {
            Request::Data(DataRequest::Scan { span, .. }) if self.1 && span.end.key.len() == 1 => {
                Err(Failure::Unavailable)
            }
            _ => self.0.call(request, via).await,
        }
    }
}

/// Sends an unconfined caller's request through a gateway that knows of one tenant's token.
fn send_beside(scene: &mut Scene, span: &str, is_stalled: bool, request: Request) -> Answer {
    let (cluster, holder) = (Stuck(scene.client.runtime().clone(), is_stalled), span.parse());
    let mediator = Mediator::new(move || Vec::from_iter(holder.clone()));
    let call = async move { mediator.call(None, &cluster, request, Via::Route).await };
    scene.finish(call).map_err(Error::from)
}

type Answer = Result<Response, Error>;

/// Bug 364. Only a token with Alice's account is left of the tenant, and the books show Bob's in one way or another.
#[test]
fn a_span_that_was_listed_too_short_frees_no_reference() {
    let transfer = |legs: &[(u64, i64)], reference| {
        let legs = legs.iter().map(|&(account, amount)| Leg::new(AccountId(account), amount));
        let transfer = Transfer::new(TransferId::new(reference).unwrap(), legs).unwrap();
        transfer.with_reference(Reference::new(reference).unwrap())
    };
    let hold = |transfer| Hold::new(transfer, Duration::from_secs(60)).unwrap().request();
    let name = AccountSpec::named("till".parse().unwrap());
    let signs = [
        transfer(&[(BOB, -1), (ALICE, 1)], "other").request(),
        transfer(&[(ALICE, -1), (BOB, 1)], "other").request(),
        hold(transfer(&[(ALICE, -1), (BOB, -1), (ALICE + 1, 2)], "other")),
        name.opening(AccountId(BOB + 1), Some(AccountId(ALICE))).request(0),
    ];
    for sign in signs {
        let mut scene = scene();
        let (client, till) = (scene.client.clone(), NewAccount::new(AccountId(ALICE + 1)));
        scene.finish(async move { client.raw.open_account(till).await }).unwrap();
        commit_unlisted(&mut scene, transfer(&[(ALICE, -1), (ALICE + 1, 1)], "order").request());
        commit_unlisted(&mut scene, sign);
        let again = payment("again", BOB, "order");
        let mut pay = |span, is_stalled| {
            Ok(again.receipt(send_beside(&mut scene, span, is_stalled, again.request())?)?.status)
        };
        assert_eq!(pay("10-19", true), Err(Error::Unavailable));
        assert!(matches!(pay("10-19", false), Err(Error::Invalid(it)) if it.is_premature));
        let taken = Status::Declined { account: AccountId(BOB), reason: Reason::ReferenceTaken };
        assert_eq!(pay(SPAN, false), Ok(taken));
        let strangers = payment("beyond", STRANGER, "order");
        let answer = send_beside(&mut scene, SPAN, false, strangers.request()).unwrap();
        assert_eq!(strangers.receipt(answer).unwrap().status, Status::Committed);
    }
}

/// Bug 364.
#[test]
fn an_order_of_an_account_beyond_the_listed_span_is_not_paid_twice() {
    for is_census_stalled in [false, true] {
        let mut scene = scene();
        commit_unlisted(&mut scene, payment("first", BOB, "order").request());
        let again = payment("again", BOB, "order");
        let answer = send_beside(&mut scene, "10-19", is_census_stalled, again.request()).unwrap();
        let taken = Status::Declined { account: AccountId(BOB), reason: Reason::ReferenceTaken };
        assert_eq!(again.receipt(answer).unwrap().status, taken);
    }
}

/// Says that its books were recovered, and opened at this moment. They are whole up to then, or else anything may be lost.
struct Recovered(SimClient, Timestamp, bool);

impl Cluster for Recovered {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        let mut response = self.0.call(request, via).await?;
        if let Response::Beginning(history) = &mut response {
            let intact_through = if self.2 { self.1 } else { history.began };
            history.gaps.push(Gap { intact_through, resumed: self.1, parent: NameHash::of("old") });
        }
        Ok(response)
    }
}

#[test]
fn a_reference_stays_taken_if_a_recovery_keeps_the_census_and_loses_the_list() {
    let mut scene = scene();
    let pay = |scene: &mut Scene, opened, transfer: Transfer| {
        let cluster = Recovered(scene.client.runtime().clone(), opened, false);
        let (mediator, request) = (Mediator::new(Vec::new), transfer.request());
        let call = async move { mediator.call(None, &cluster, request, Via::Route).await };
        transfer.receipt(scene.finish(call).unwrap()).unwrap()
    };
    pay(&mut scene, Timestamp::ZERO, payment("before", ALICE, "before"));
    commit_unlisted(&mut scene, payment("first", ALICE, "order").request());
    let opened = pay(&mut scene, Timestamp::ZERO, payment("after", ALICE, "after")).timestamp;
    assert_eq!(pay(&mut scene, opened, payment("again", ALICE, "order")).status, TAKEN);
}

fn stored_census(scene: &mut Scene) -> Census {
    let cluster = scene.client.runtime().clone();
    let read = async move { cluster.call(Census::request(), Via::Route).await };
    Census::from_response(scene.finish(read).unwrap()).unwrap().unwrap()
}

/// Bug 364. The list has only Alice's account, and nothing in the books shows that the tenant had Bob's too.
#[test]
fn a_span_that_was_listed_after_its_rows_is_in_doubt_once_the_action_log_is_lost() {
    let pay = |scene: &mut Scene, opened, mediator: &Rc<Mediator>, transfer: Transfer| {
        let cluster = Recovered(scene.client.runtime().clone(), opened, true);
        let (mediator, request) = (mediator.clone(), transfer.request());
        let call = async move { mediator.call(None, &cluster, request, Via::Route).await };
        transfer.receipt(scene.finish(call)?).map(|receipt| receipt.status)
    };
    let gateway = |span: &str| {
        let holder = span.parse::<Tenant>().ok();
        Rc::new(Mediator::new(move || Vec::from_iter(holder)))
    };
    let now = |scene: &mut Scene| {
        let client = scene.client.clone();
        scene.finish(async move { client.raw.clock().await }).unwrap().latest
    };
    // Whether the tenant was listed before it wrote, and whether a census was done before the loss.
    for (was_listed, was_counted) in [(false, false), (true, false), (false, true)] {
        let mut scene = scene();
        let (client, till) = (scene.client.clone(), NewAccount::new(AccountId(ALICE + 1)));
        scene.finish(async move { client.raw.open_account(till).await }).unwrap();
        let list = |scene: &mut Scene| {
            let cluster = scene.client.runtime().clone();
            let request = Namespaces::default().adding(&["10-19".parse().unwrap()]);
            scene.finish(async move { cluster.call(request, Via::Route).await }).unwrap();
        };
        let legs = [Leg::new(AccountId(ALICE), -1), Leg::new(AccountId(ALICE + 1), 1)];
        let order = Transfer::new(TransferId::new("first").unwrap(), legs).unwrap();
        let order = order.with_reference(Reference::new("order").unwrap()).request();
        if was_listed {
            list(&mut scene);
            commit_unlisted(&mut scene, order);
        } else {
            commit_unlisted(&mut scene, order);
            list(&mut scene);
        }
        if was_counted {
            send_beside(&mut scene, "10-19", false, payment("any", BOB, "any").request()).unwrap();
        }

        let (opened, tokenless) = (now(&mut scene), gateway(""));
        let again = || payment("again", BOB, "order");
        let answer = pay(&mut scene, opened, &tokenless, again());
        if was_listed || was_counted {
            assert_eq!(answer, Ok(Status::Committed));
            continue;
        }
        let is_refused = |answer| matches!(answer, Err(Error::Invalid(it)) if it.is_premature);
        assert!(is_refused(answer));

        // The doubt outlasts another loss, and another tenant's token.
        let (opened, tokenless) = (now(&mut scene), gateway(""));
        assert!(is_refused(pay(&mut scene, opened, &tokenless, again())));
        assert!(is_refused(pay(&mut scene, opened, &gateway("50-59"), again())));

        // The tenant's own settles it for good, also at a gateway that never sees that token.
        let taken = |account| {
            Ok(Status::Declined { account: AccountId(account), reason: Reason::ReferenceTaken })
        };
        assert_eq!(pay(&mut scene, opened, &gateway(SPAN), again()), taken(BOB));
        let strangers = || payment("beyond", STRANGER, "order");
        assert_eq!(pay(&mut scene, opened, &tokenless, strangers()), Ok(Status::Committed));
        let opened = now(&mut scene);
        assert_eq!(pay(&mut scene, opened, &gateway(""), strangers()), Ok(Status::Committed));
        let census = stored_census(&mut scene);
        assert!(census.is_done() && !census.has_doubts());
    }
}

/// Only the ranges of the notes have a fence, as while one is being raised or called off.
struct NotesFenced(SimClient, Failure);

impl Cluster for NotesFenced {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        match &request {
            Request::Data(DataRequest::Write(_)) => Err(self.1.clone()),
            _ => self.0.call(request, via).await,
        }
    }
}

#[test]
fn without_its_note_a_retry_gets_its_outcome_and_a_new_payment_is_refused() {
    let fenced = |sealed_at| Failure::Fenced(tally_types::Fenced { sealed_at });
    let tenant: Tenant = SPAN.parse().unwrap();
    for failure in [fenced(None), fenced(Some(Timestamp(1))), Failure::DiskFull] {
        for caller in [None, Some(tenant)] {
            let mut scene = scene();
            let (paid, new) = (payment("paid", ALICE, "a"), payment("new", ALICE, "b"));
            let cluster = NotesFenced(scene.client.runtime().clone(), failure.clone());
            let [first, retry, refused] = scene.finish(async move {
                let (before, after) =
                    (Mediator::new(Vec::new), Mediator::new(move || vec![tenant]));
                [
                    before.call(None, &cluster.0, paid.request(), Via::Route).await,
                    after.call(caller, &cluster, paid.request(), Via::Route).await,
                    after.call(caller, &cluster, new.request(), Via::Route).await,
                ]
            });
            assert_eq!(retry, Ok(first.unwrap()));
            assert_eq!(refused, Err(failure.clone()));
            assert_eq!(scene.balance(ALICE), Scene::FUNDS - 1);
        }
    }
}
