//! The outcomes of sweeps, which rest on their measuring.

use futures::future::join_all;
use tally_client::{AccountId, Hold, NewAccount, Reason, Status};
use tally_sim::{BANK, Layout, Scene, ms};
use tally_types::{NodeId, When};
use tally_workload::recorder::{AccountOp, CardOp, Draft, PaymentOp};

use super::{among, reason};
use crate::cards::{CARD, OTHER, SHOP, begin, run, sending, sweep_of_card, three_nodes, transfer};

/// The sweep waits for a credit to its payer, which commits well above the sweep's first timestamp. It would have
/// fitted until then.
fn assert_declined_above_a_credit(mut scene: Scene, sweep: AccountOp, expected: Reason) {
    scene.network.delay_one_way(NodeId(3), NodeId(2), ms(40));
    let credit = begin(&scene, sending(among("credit", &[(OTHER, -2), (CARD, 1), (SHOP, 1)])));
    scene.run_for(ms(10));
    let sweep = begin(&scene, sweep);
    scene.run_for(ms(10));
    scene.balance(SHOP);
    let (credit, sweep) = (scene.finish(credit), scene.finish(sweep));
    assert_eq!(reason(sweep), Some(expected));
    assert!(sweep.timestamp > credit.timestamp);
    scene.network.heal();
    scene.verify();
}

/// Bug 274.
#[test]
fn a_sweep_exceeds_its_original_only_once_it_has_that_much_to_move() {
    let mut scene = three_nodes();
    let sale = transfer("sale", BANK.0, CARD, Scene::FUNDS);
    scene.pay(CARD, BANK.0, Scene::FUNDS);
    run(&mut scene, sending(sale.clone()));
    let refund = transfer("refund", CARD, BANK.0, i64::MAX).up_to().unwrap();
    let refund = Draft { transfer: refund, reverses: Some(sale.key()) };
    let refund = AccountOp::Payment(PaymentOp::Send(refund));
    assert_declined_above_a_credit(scene, refund, Reason::ExceedsOriginal);
}

/// Opens an account that has room for exactly this much more.
fn nearly_full(scene: &mut Scene, room: i64) -> u64 {
    let (mint, full) = (SHOP + 1, SHOP + 2);
    for account in [mint, full] {
        let account = NewAccount { allow_negative: true, ..NewAccount::new(AccountId(account)) };
        scene.ask(async move |client| client.open(account).await);
    }
    scene.pay(mint, full, i64::MAX - room).result.unwrap();
    full
}

/// Bug 274.
#[test]
fn a_sweep_or_a_closing_overflows_only_once_it_has_that_much_to_move() {
    for closes in [false, true] {
        let mut scene = three_nodes();
        let all = transfer("all", CARD, nearly_full(&mut scene, Scene::FUNDS), i64::MAX);
        let sweep = if closes { CardOp::Close(all).into() } else { sending(all.up_to().unwrap()) };
        assert_declined_above_a_credit(scene, sweep, Reason::Overflow);
    }
}

/// Bug 302. A hold expires during every trip to the payee, which is busy, and so votes its own present.
#[test]
fn a_sweep_commits_while_its_payers_holds_keep_expiring() {
    for payees in [&[SHOP][..], &[SHOP, CARD]] {
        let layout = Layout { latency: ms(15), ..Layout::plain(3) };
        let mut scene = Scene::new(&layout, &[(CARD, 1), (SHOP, 2), (OTHER, 3)]);
        let holds = (0..600).map(|n| {
            let hold = Hold::new(transfer(&format!("h{n}"), CARD, OTHER, 1), ms(200 + 5 * n));
            begin(&scene, AccountOp::Hold(hold.unwrap()))
        });
        let holds = join_all(Vec::from_iter(holds));
        let last_expiry = scene.finish(holds)[599].timestamp + ms(200 + 5 * 599);
        let mut sweep = None;
        for n in 0..1600 {
            payees.iter().for_each(|payee| scene.begin_paying(OTHER, *payee, 1).forget());
            scene.begin_paying(SHOP, BANK.0, 1).forget();
            let client = scene.client.clone();
            scene
                .client
                .runtime()
                .detach(async move { client.read(&[AccountId(SHOP)], When::Now).await });
            if n == 200 {
                sweep = Some(begin(&scene, sweep_of_card()));
            }
            scene.run_for(ms(2));
        }
        let sweep = scene.finish(sweep.unwrap());
        assert_eq!(sweep.status, Status::Committed);
        assert!(sweep.timestamp < last_expiry - ms(1000));
        scene.run_for(ms(1000));
        scene.verify();
    }
}
