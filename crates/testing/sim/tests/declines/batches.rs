//! A batch that blames one transfer also says that those before it fitted, at the same timestamp.

use futures::future::{RemoteHandle, join_all};
use tally_client::{AccountId, AtomicBatch, Change, Reason, Receipt, When};
use tally_sim::{BANK, Layout, Scene, ms};
use tally_types::{
    NodeId,
    testhooks::{self, Limit, was_reached},
};
use tally_workload::recorder::AccountOp;

use super::{TOO_MUCH, blamed, reason};
use crate::cards::{CARD, OTHER, SHOP, id, sending, three_nodes, transfer};

fn begin_after(scene: &Scene, millis: u64, op: AccountOp) -> RemoteHandle<Receipt> {
    let client = scene.client.clone();
    scene.client.runtime().spawn(async move {
        client.runtime().sleep(ms(millis)).await;
        client.run_account_op(&op).await.unwrap().unwrap()
    })
}

/// Reads an account every 5 ms for a second. Meanwhile its row votes at the present, and not at an attempt's timestamp.
fn keep_reading(scene: &Scene, account: u64) -> RemoteHandle<Vec<()>> {
    scene.client.runtime().spawn(join_all((0..200).map(|number| {
        let client = scene.client.clone();
        async move {
            client.runtime().sleep(ms(5 * number)).await;
            client.raw.balance(AccountId(account), When::Now).await.unwrap();
        }
    })))
}

/// Bug 371. An account refuses its second debit at once, and another refuses the transfer before that one much later.
/// In between, the first account may lose the money for its first debit. It is in the coordinator's range, or in another.
#[test]
fn a_row_that_refuses_a_later_transfer_vouches_for_its_earlier_ones_at_the_declines_timestamp() {
    for (twice, is_emptied) in [(CARD, true), (CARD, false), (OTHER, true), (OTHER, false)] {
        let mut scene = three_nodes();
        scene.network.delay_one_way(NodeId(1), NodeId(2), ms(80));
        let _reads = keep_reading(&scene, SHOP);
        let amount = if is_emptied { Scene::FUNDS } else { 1 };
        let rival = begin_after(&scene, 30, sending(transfer("rival", twice, BANK.0, amount)));
        let batch = vec![
            transfer("fee", CARD, BANK.0, 1),
            transfer("small", twice, BANK.0, 1),
            transfer("dear", SHOP, BANK.0, TOO_MUCH),
            transfer("large", twice, BANK.0, TOO_MUCH),
        ];
        let (blamed, at) = blamed(&mut scene, batch);
        let rival = scene.finish(rival);
        assert!(reason(rival).is_none() && rival.timestamp < at);
        let earliest = if is_emptied { usize::from(twice != CARD) } else { 2 };
        assert_eq!(blamed, (earliest, Reason::InsufficientFunds), "{twice} {is_emptied}");
        assert_eq!(scene.balance(twice), Scene::FUNDS - amount);
    }
}

/// Bug 371. The first transfer's payee takes back its vote, and is frozen, before the second transfer is refused.
#[test]
fn a_revoked_vote_does_not_vouch_for_an_earlier_transfer() {
    testhooks::set_limits(&[(Limit::CellVoters, 0), (Limit::WatchedIntents, 1)]);
    let mut scene = Scene::new(&Layout::plain(5), &[(CARD, 2), (SHOP, 3), (OTHER, 4)]);
    let _reads = [SHOP, OTHER].map(|account| keep_reading(&scene, account));
    scene.keep_paying(CARD, SHOP, 50, ms(1));
    scene.network.delay_one_way(NodeId(2), NodeId(4), ms(200));
    let freeze = AccountOp::Change(AccountId(SHOP), id("freeze"), Change::Freeze);
    let freeze = begin_after(&scene, 140, freeze);
    let batch = vec![transfer("sale", CARD, SHOP, 1), transfer("dear", OTHER, BANK.0, TOO_MUCH)];
    let (blamed, at) = blamed(&mut scene, batch);
    assert!(was_reached("vote revoked") && scene.finish(freeze).timestamp < at);
    assert_eq!(blamed, (0, Reason::AccountFrozen));
}

/// One row prepares only its first debit, and the other, which had refused, finds the money. Then the coordinator dies.
#[test]
fn no_successor_commits_a_batch_of_which_a_row_has_prepared_only_a_part() {
    // The money comes after the first attempt's refusal, or after the second's.
    for (gift, later) in [90, 170].into_iter().flat_map(|gift| [(gift, 30), (gift, 60)]) {
        let mut scene = three_nodes();
        scene.network.delay_one_way(NodeId(1), NodeId(2), ms(80));
        let reads = [SHOP, OTHER].map(|account| keep_reading(&scene, account));
        let given = begin_after(&scene, gift, sending(transfer("gift", OTHER, SHOP, 5)));
        let batch = [
            transfer("fee", CARD, BANK.0, 1),
            transfer("small", OTHER, BANK.0, 1),
            transfer("dear", SHOP, BANK.0, Scene::FUNDS + 5),
            transfer("large", OTHER, BANK.0, TOO_MUCH),
        ];
        let (client, batch) = (scene.client.clone(), AtomicBatch::new(batch.into()).unwrap());
        let sent = async move { client.raw.transfer_atomically(&batch).await };
        let sent = scene.client.runtime().spawn(sent);
        scene.run_for(ms(gift + later));
        scene.cut_power(NodeId(1));
        assert!(scene.finish(sent).unwrap().into_iter().all(|receipt| reason(receipt).is_some()));
        scene.finish(given);
        scene.finish(join_all(reads));
        assert_eq!(scene.balance(OTHER), Scene::FUNDS - 5);
    }
    assert!(was_reached("first steps asked for"));
}
