//! Openings with no `id` after a restore.

use std::path::Path;

use tally_client::SendingAgain;

use super::*;

/// One cluster in a line of restores, with a token for the accounts from 1000 to 1015.
struct Shop(Platform, String);

impl Shop {
    fn new() -> Self {
        let lab = Secure::start(1);
        let it = Platform { admin: lab.token(Role::Admin), lab, apps: Default::default() };
        let app = it.token("app", "1000-1015");
        Self(it, app)
    }

    fn back_up(&self, flag: &str) -> tempfile::TempDir {
        let place = tempfile::tempdir().unwrap();
        self.run(&format!("backup {flag} --to {}", place.path().display()));
        place
    }

    fn restored(place: &Path) -> Self {
        let it = Self::new();
        it.run(&format!("restore --from {}", place.display()));
        it
    }

    fn run(&self, line: &str) -> Value {
        self.0.lab.0.run(&Vec::from_iter(line.split_whitespace()).join(" ")).unwrap()
    }

    fn is_sending_again(&self) -> bool {
        eventually(|| self.0.lab.0.run("status").ok()?["sending_again"].as_bool())
    }

    fn open(&self, name: &str) -> Answer {
        self.0.post(&self.1, "accounts", json!({"name": name}))
    }

    #[track_caller]
    fn refuses(&self, name: &str) {
        let refusal = self.open(name).expect(400);
        assert!(refusal.to_string().contains("recover finish"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_gets_no_picked_id_until_all_has_been_sent_again() {
    let old = Shop::new();
    let kept = old.open("kept").ok()["id"].clone();
    let place = old.back_up("");
    let names = Vec::from_iter((0..12).map(|number| format!("customer/{number}")));
    let lost = Vec::from_iter(names.iter().map(|name| old.open(name).ok()["id"].clone()));
    let of_house = |it: &Shop| it.0.post(&it.0.admin, "accounts", json!({"name": "fees"})).ok();
    let fees = of_house(&old)["id"].clone();

    let new = Shop::restored(place.path());
    assert_eq!(of_house(&new)["id"], fees);
    assert_eq!(new.open("kept").ok()["id"], kept);
    new.refuses("newcomer");
    let batch = json!({"accounts": [{"name": "newcomer"}]});
    assert!(
        new.0.post(&new.1, "accounts/batch", batch).json.to_string().contains("recover finish")
    );
    let client = new.0.lab.connect(&new.1).await.unwrap();
    let routed = client.open(&AccountSpec::named("newcomer".parse().unwrap())).await;
    assert!(matches!(routed, Err(Error::Invalid(it)) if it.field == "id" && it.is_premature));
    new.0.post(&new.1, "accounts", json!({"name": names[0], "id": lost[0]})).ok();
    assert!(new.is_sending_again());

    // Only an admin can end it.
    let house = new.0.lab.connect(&new.0.lab.token(Role::Treasurer)).await.unwrap();
    for client in [client, house] {
        assert_eq!(SendingAgain::of(&client).finish().await, Err(Denial::Forbidden.into()));
    }
    assert_eq!([0; 2].map(|_| new.run("recover finish")["changed"].clone()), [true, false]);
    assert!(!new.is_sending_again());
    // In the same order, even names that collide get the same ids.
    assert_eq!(Vec::from_iter(names.iter().map(|name| new.open(name).ok()["id"].clone())), lost);

    Shop::restored(new.back_up("").path()).refuses("after a second disaster");
}

#[test]
fn a_restore_names_an_earlier_loss_until_that_has_been_sent_again() {
    let restore = |place: &Path, words: &str| {
        let it = Shop::new();
        (it.run(&format!("restore --from {} {words}", place.display())), it)
    };
    let first = Shop::new();
    first.open("a").ok();
    let (lossy, second) = restore(first.back_up("").path(), "");
    let unfinished = second.back_up("");
    let before = restore(unfinished.path(), "").0;
    assert_eq!(before["send_again_after"], lossy["timestamp"]);

    second.run("recover finish");
    let finished = second.back_up("--final");
    assert_eq!(restore(finished.path(), "").0["send_again_after"], Value::Null);
    let at = format!("--allow-no-keys --at {}", before["timestamp"].as_str().unwrap());
    assert_eq!(restore(finished.path(), &at).0["send_again_after"], lossy["timestamp"]);
}

#[test]
fn a_final_backup_leaves_the_picking_as_it_was() {
    let first = Shop::new();
    first.open("a").ok();
    let (lossy, lossless) = (first.back_up(""), first.back_up("--final"));

    let switched = Shop::restored(lossless.path());
    switched.open("b").ok();
    Shop::restored(switched.back_up("--final").path()).open("c").ok();

    let sending_again = Shop::restored(lossy.path());
    Shop::restored(sending_again.back_up("--final").path()).refuses("b");
}
