//! The tables of holds. A hold, its adjustments and its endings are separate records, which need not be on
//! one page, or in one range. So each table is a view that puts them together.

use std::sync::Arc;

use datafusion::{catalog::TableProvider, common::Result, prelude::SessionContext};
use tally_ledger::{
    Adjustment, Error, FoundHold, HoldEnding, HoldTerms, Leg, Placed, Status, TransferKey, keys,
};
use tally_types::{Key, Outcome, Record, Response, ScanKind, Scanned, Timestamp};

use super::{amount_of, currency, reason, records};
use crate::table::{
    Column::{Amount, Id, MaybeId, MaybeText, MaybeTime, Metadata, Number, Text, Time},
    Source, Table,
};

/// Every step of a hold knows the hold's terms, so its last step tells all but what has been captured.
pub async fn holds(context: &SessionContext) -> Result<Arc<dyn TableProvider>> {
    const VIEW: &str = "
        SELECT p.payer, p.id, CASE WHEN s.id IS NULL THEN p.status ELSE s.status END AS status, reason, currency,
            CASE WHEN s.id IS NULL THEN p.amount ELSE s.amount END AS amount,
            captured, legs, metadata, timestamp, time,
            CASE WHEN s.id IS NULL THEN p.expires ELSE s.expires END AS expires,
            CASE WHEN s.id IS NULL AND p.status = 'expired' THEN p.expires ELSE ended END AS ended,
            reference, reverses_payer, reverses_id, adjusted
        FROM placed p LEFT JOIN (
            SELECT payer, id, CAST(sum(captured) AS DECIMAL(20, 0)) AS captured, max(adjusted) AS adjusted,
                last_value(status ORDER BY made) AS status, last_value(amount ORDER BY made) AS amount,
                last_value(expires ORDER BY made) AS expires, last_value(ended ORDER BY made) AS ended
            FROM steps GROUP BY payer, id
        ) s ON p.payer = s.payer AND p.id = s.id";
    view(context, VIEW, &[("placed", Arc::new(PLACED)), ("steps", Arc::new(STEPS))]).await
}

/// These find a hold under every account that it debits or credits, while `holds` has it once.
pub async fn hold_legs(context: &SessionContext) -> Result<Arc<dyn TableProvider>> {
    const VIEW: &str = "
        SELECT payer, id, account, currency, CAST(sum(change) AS DECIMAL(20, 0)) AS amount
        FROM changes GROUP BY payer, id, account, currency";
    view(context, VIEW, &[("changes", Arc::new(CHANGES_OF_LEGS))]).await
}

/// The view of a `query` on tables that nothing else can name.
async fn view(
    context: &SessionContext,
    query: &str,
    tables: &[(&str, Arc<dyn TableProvider>)],
) -> Result<Arc<dyn TableProvider>> {
    for (name, table) in tables {
        context.register_table(*name, table.clone())?;
    }
    let view = context.sql(query).await?.into_view();
    tables.iter().try_for_each(|(name, _)| context.deregister_table(*name).map(drop))?;
    Ok(view)
}

/// Each is as it would be if it had had no further step.
const PLACED: Table<FoundHold> = Table {
    columns: &[
        ("payer", Id(|it| it.placed.receipt.payer.0)),
        ("id", Text(|it| it.placed.hold.transfer().id().as_str())),
        ("status", Text(|it| it.state.as_str())),
        ("reason", MaybeText(|it| reason(&it.placed.receipt))),
        ("currency", MaybeText(|it| currency(it.placed.hold.transfer()))),
        ("amount", MaybeId(|it| amount(&it.placed.terms()))),
        ("legs", Number(|it| it.placed.hold.transfer().legs().len() as u64)),
        ("metadata", Metadata(|it| it.placed.hold.transfer().metadata())),
        ("timestamp", Number(|it| it.placed.receipt.timestamp.0)),
        ("time", Time(|it| it.placed.receipt.timestamp)),
        ("expires", MaybeTime(|it| expiry(&it.placed))),
        ("reference", MaybeText(|it| Some(it.placed.hold.transfer().reference()?.as_str()))),
        ("reverses_payer", MaybeId(|it| Some(it.placed.hold.transfer().reverses()?.payer.0))),
        ("reverses_id", MaybeText(|it| Some(it.placed.hold.transfer().reverses()?.id.as_str()))),
    ],
    source: Source::Scan {
        key: "payer",
        kind: ScanKind::Records,
        read: |page, at| {
            let placed = records(page, placed)?.into_iter().map(|it| (it.terms(), it));
            Ok(placed.filter_map(|(terms, it)| it.as_of(at, terms, &[])).collect())
        },
    },
};

fn amount(terms: &HoldTerms) -> Option<u64> {
    amount_of(terms.hold().transfer(), terms.legs()[0].amount.unsigned_abs())
}

/// A declined hold has none.
fn expiry(placed: &Placed) -> Option<Timestamp> {
    (placed.receipt.status == Status::Committed).then(|| placed.terms().expires())
}

pub fn placed(key: Key, record: Record) -> Result<Option<Placed>, Error> {
    let Some((_, id)) = keys::parse_transfer(&key) else { return Ok(None) };
    Placed::found(&id, Response::Record(Some(record)))
}

/// A capture, a void or an adjustment that committed.
struct Step {
    made: Timestamp,
    /// The hold's, after this step.
    terms: HoldTerms,
    /// From the payer.
    captured: Option<u64>,
    /// What has become of the hold, if this is its last step, and when.
    end: Option<(&'static str, Timestamp)>,
}

const STEPS: Table<Step> = Table {
    columns: &[
        ("payer", Id(|it| it.terms.hold().transfer().payer().0)),
        ("id", Text(|it| it.terms.hold().transfer().id().as_str())),
        ("made", Number(|it| it.made.0)),
        ("status", Text(|it| it.end.map_or("held", |(status, _)| status))),
        ("amount", MaybeId(|it| amount(&it.terms))),
        ("captured", MaybeId(|it| amount_of(it.terms.hold().transfer(), it.captured?))),
        ("expires", Time(|it| it.terms.expires())),
        ("adjusted", MaybeTime(|it| it.terms.adjusted_at())),
        ("ended", MaybeTime(|it| Some(it.end?.1))),
    ],
    source: Source::Scan { key: "payer", kind: ScanKind::Records, read: steps },
};

fn steps(page: Scanned, at: Timestamp) -> Result<Vec<Step>, Error> {
    records(page, |key, record| {
        let made = record.timestamp;
        let ending =
            HoldEnding::scanned(&key, &record)?.filter(|(_, it)| it.status == Status::Committed);
        let (terms, captured, end) = match (ending, adjustment(&record)?) {
            (Some((ending, _)), _) if ending.is_void() => {
                (ending.terms().clone(), None, Some(("voided", made)))
            }
            (Some((ending, _)), _) => {
                let captured = Some(ending.payers_leg().amount.unsigned_abs());
                (ending.terms().clone(), captured, ending.is_final().then_some(("captured", made)))
            }
            (None, Some(adjustment)) => (adjustment.terms_at(made), None, None),
            (None, None) => return Ok(None),
        };
        let end = end.or((terms.expires() <= at).then_some(("expired", terms.expires())));
        Ok(Some(Step { made, terms, captured, end }))
    })
}

/// The adjustment that committed with this record, if one did.
fn adjustment(record: &Record) -> Result<Option<Adjustment>, Error> {
    let made = Adjustment::from_record(record)?.filter(|_| record.outcome == Outcome::Committed);
    Ok(made.map(|(adjustment, _)| adjustment))
}

/// What each placing and each adjustment added to the legs of its hold.
const CHANGES_OF_LEGS: Table<(TransferKey, Leg)> = Table {
    columns: &[
        ("payer", Id(|(hold, _)| hold.payer.0)),
        ("id", Text(|(hold, _)| hold.id.as_str())),
        ("account", Id(|(_, leg)| leg.account.0)),
        ("currency", Text(|(_, leg)| leg.currency.as_str())),
        ("change", Amount(|(_, leg)| leg.amount)),
    ],
    source: Source::Scan {
        key: "payer",
        kind: ScanKind::Records,
        read: |page, _| {
            let changes = records(page, change_of_legs)?.into_iter();
            Ok(changes
                .flat_map(|(hold, legs)| legs.into_iter().map(move |leg| (hold.clone(), leg)))
                .collect())
        },
    },
};

fn change_of_legs(key: Key, record: Record) -> Result<Option<(TransferKey, Vec<Leg>)>, Error> {
    let Some(adjustment) = adjustment(&record)? else {
        return Ok(placed(key, record)?
            .map(|it| (it.hold.transfer().key(), it.hold.transfer().legs().to_vec())));
    };
    let (before, mut legs) = (adjustment.before(), adjustment.terms_at(record.timestamp).legs());
    legs.iter_mut().zip(before.legs()).for_each(|(new, old)| new.amount -= old.amount);
    Ok(Some((before.hold().transfer().key(), legs)))
}
