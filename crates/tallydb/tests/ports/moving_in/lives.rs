//! A hold's lines come over in several imports, whenever the hold runs out.

use super::{
    lines::{legs, with},
    *,
};

/// A line of account 2, which has 1,000 and no credit, in favour of account 1.
fn line(kind: &str, id: &str, amount: i64) -> Value {
    with(&transfer(id, 2, 1, amount), json!({"kind": kind, "payer": 2}))
}

/// Its hold runs out as soon as its file is in.
fn lapsed(id: &str, amount: i64) -> Value {
    with(&line("hold", id, amount), json!({"expires_at": "2020-01-01T00:00:00Z"}))
}

fn part(hold: &str, id: &str, amount: i64) -> Value {
    with(&line("transfer", id, amount), json!({"hold": hold, "final": false}))
}

impl Cluster {
    /// Imports the lines, and checks that a second run changes nothing.
    #[track_caller]
    fn takes(&self, lines: &[Value]) {
        let [first, second] = [(); 2].map(|()| {
            let (code, printed) = self.import(lines);
            assert_eq!(code, 0, "{printed}");
            String::from_utf8(self.output_of(&["feed", "--once"]).stdout).unwrap()
        });
        assert_eq!(first, second);
    }

    fn status_of(&self, hold: &str) -> Value {
        self.get(&format!("/v1/accounts/2/holds/{hold}")).ok()["status"].take()
    }

    /// The balance of an account, and what it has available.
    fn money_of(&self, account: u64) -> [Value; 2] {
        let mut account = self.get(&format!("/v1/accounts/{account}")).ok();
        ["balance", "available"].map(|field| account[field].take())
    }
}

#[test]
fn holds_that_ran_out_since_an_earlier_import_get_their_later_lines() {
    let cluster = Cluster::start(1);
    let ids = ["captured", "voided", "extended", "parted"];
    let mut lines = Vec::from(ids.map(|id| lapsed(id, 100)));
    lines.extend(ids.map(|id| part(id, &format!("{id}-1"), 10)));
    // So many that the account's row only summarizes them.
    let next_week = json!({"expires_at": cluster.in_days(7)});
    lines.extend((0..20).map(|id| with(&line("hold", &id.to_string(), 1), next_week.clone())));
    lines.push(json!({"kind": "account_frozen", "account": 2, "id": "fraud"}));
    cluster.takes(&lines);
    assert_eq!(ids.map(|id| cluster.status_of(id)), ["expired"; 4]);

    lines.extend([
        json!({"kind": "account_unfrozen", "account": 2, "id": "cleared"}),
        json!({"kind": "request", "no_legs": true, "over": false}),
        with(&part("captured", "captured", 90), json!({"final": true})),
        json!({"kind": "void", "payer": 2, "id": "voided"}),
        with(&with(&line("hold_adjusted", "more", 200), next_week), json!({"hold": "extended"})),
        part("parted", "parted-2", 5),
    ]);
    cluster.takes(&lines);
    let copy = Cluster::empty(1, Options::default());
    let export = cluster.output_of(&["feed", "--for-import"]).stdout;
    let (code, printed) = copy.run_on(&["import"], &export);
    assert_eq!(code, 0, "{printed}");
    for books in [&cluster, &copy] {
        assert_eq!(ids.map(|id| books.status_of(id)), ["captured", "voided", "held", "expired"]);
        assert_eq!(books.money_of(2), ["865", "655"]);
        let listed = books.get("/v1/accounts/2/holds?limit=99").ok();
        assert_eq!(listed["holds"].as_array().unwrap().len(), 21);
    }
}

#[test]
fn a_dispute_that_ran_out_since_an_earlier_import_still_uses_up_its_original() {
    let cluster = Cluster::start(1);
    let of_sale = json!({"reverses": {"payer": 1, "id": "sale"}});
    let back = |each: i64| legs(&[(2, -each), (300, -each), (1, 2 * each)]);
    cluster.post("/v1/transfers", with(&back(-50), json!({"id": "sale"}))).ok();
    cluster.takes(&[with(&with(&lapsed("dispute", 1), back(50)), of_sale.clone())]);
    cluster.takes(&[with(&part("dispute", "lost", 1), back(30))]);
    assert_eq!(cluster.money_of(300), ["20", "20"]);
    let refund =
        |id, amount| cluster.post("/v1/transfers", with(&of_sale, transfer(id, 2, 1, amount)));
    assert_eq!(refund("too-much", 21).json["reason"], "exceeds_original");
    refund("the-rest", 20).ok();
}

#[test]
fn a_hold_whose_money_has_been_spent_since_it_ran_out_lets_no_line_in_until_that_is_back() {
    let cluster = Cluster::start(1);
    cluster.takes(&[lapsed("h", 900)]);
    cluster.post("/v1/transfers", transfer("spent", 2, 1, 101)).ok();
    let lines = [line("transfer", "fee", 1), part("h", "all", 900)];
    let (code, printed) = cluster.import(&lines);
    assert!(
        code == 2 && printed.contains("line 2") && printed.contains("insufficient_funds"),
        "{printed}"
    );
    assert_eq!(cluster.money_of(2), ["899", "899"]);
    cluster.post("/v1/transfers", transfer("back", 1, 2, 2)).ok();
    cluster.takes(&lines);
    assert_eq!(cluster.money_of(2), ["0", "0"]);
}

#[test]
fn a_file_that_only_captures_leaves_the_expiry_of_an_earlier_one_even_if_it_is_resumed() {
    let cluster = Cluster::start(1);
    let of_mint = |line: Value, id| with(&with(&line, transfer(id, 1, 2, 5)), json!({"payer": 1}));
    let wanted = cluster.in_days(2);
    cluster.takes(&[with(&of_mint(lapsed("h", 5), "h"), json!({"expires_at": wanted}))]);
    let lines = |fee| [line("transfer", "fee", fee), of_mint(part("h", "all", 5), "all")];
    assert_eq!(cluster.import(&lines(5000)).0, 2);
    assert!(cluster.expiry("h") > cluster.in_days(29));
    cluster.takes(&lines(1));
    assert!(cluster.expiry("h").abs_diff(wanted) < 150_000_000_000);
}
