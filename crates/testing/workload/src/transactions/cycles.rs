//! Finds Adya's anomalies, by giving the lists to [adya] as a Jepsen list-append history.

use adya::{History, Opts, Valid, Workload};
use serde_json::{Value, json};

use crate::transactions::{Run, RunOutcome, Step};

/// Returns how many runs had to do with lists, and their anomalies.
pub fn find(runs: &[Run]) -> (usize, Vec<String>) {
    let mut events = Vec::new();
    for (process, run) in runs.iter().enumerate() {
        let kind = match run.outcome {
            RunOutcome::Committed(_) | RunOutcome::Read => "ok",
            RunOutcome::Declined(_) | RunOutcome::Failed | RunOutcome::Expired => "fail",
            RunOutcome::Anomalous(_) | RunOutcome::TooFarAhead => "info",
        };
        let event = |kind: &str| {
            let steps = run.steps.iter().filter_map(|step| operation(step, kind == "ok"));
            let steps: Vec<_> = steps.collect();
            (!steps.is_empty()).then(|| json!({"type": kind, "process": process, "value": steps}))
        };
        events.extend(event("invoke").map(|event| ((run.start, 0), event)));
        events.extend(event(kind).map(|event| ((run.end, 1), event)));
    }
    events.sort_by_key(|(order, _)| *order);
    let lines: Vec<_> = events.iter().map(|(_, event)| event.to_string()).collect();
    let history = History::from_json(&lines.join("\n")).expect("this is its format");
    let options = Opts { models: vec!["strict-serializable".into()], ..Opts::default() };
    let report = adya::check(&history, Workload::ListAppend, &options);
    // Under heavy faults so little may commit that no run depends on another.
    if report.anomaly_types == ["empty-transaction-graph"] {
        return (0, Vec::new());
    }
    let found = report.anomalies.values().flatten();
    let found = found.map(|anomaly| format!("{}: {}", anomaly.kind, anomaly.explanation));
    let mut found: Vec<_> = found.collect();
    if report.valid != Valid::True && found.is_empty() {
        found.push(format!("no verdict: {:?}", report.anomaly_types));
    }
    (lines.len() / 2, found)
}

fn operation(step: &Step, answered: bool) -> Option<Value> {
    match step {
        Step::Listed(key, numbers) => Some(json!(["r", key, answered.then_some(numbers)])),
        Step::Appended(key, number) => Some(json!(["append", key, number])),
        _ => None,
    }
}
