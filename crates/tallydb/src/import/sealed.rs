//! What only an export needs: the check of its seal, and the row that keeps the books to it.

use sha2::{Digest, Sha256};
use tally_client::{Calendar, Client, Cluster, Error, Invalid, Via, When, with_retries};
use tally_ledger::imported::{Origin, Source};

use super::file::ChangeFile;
use crate::{
    exit::in_one_history,
    export::{contents, lines::Added, seal::Seal},
};

/// Reads all of a file that begins as an export does, and fails unless it is one, whole and unchanged.
pub fn verify(file: &mut ChangeFile) -> anyhow::Result<Option<(Origin, Calendar)>> {
    let Some(Ok(mut last)) = file.next_text()? else { return Ok(None) };
    let Ok(Added::Export { history, calendar }) = serde_json::from_str(&last) else {
        return Ok(None);
    };
    let (mut seal, mut contents, mut count) = (Seal::default(), 0u128, 0);
    while let Some(next) = file.next_text()? {
        let next = next.map_err(|it| damaged(&format!("line {} {it}", file.number())))?;
        seal.add(&last);
        if count > 0 {
            // A sum, since the order of records depends on how much the old books have archived.
            let hash = *Sha256::digest(&last).first_chunk().expect("it has 32 bytes");
            contents = contents.wrapping_add(u128::from_le_bytes(hash));
        }
        (last, count) = (next, count + 1);
    }
    let problem = match serde_json::from_str::<Added>(&last) {
        Ok(end) if end == seal.into_line() => {
            let contents = contents.to_le_bytes();
            return Ok(Some((
                Origin { history, contents, is_finished: false },
                calendar.checked()?,
            )));
        }
        Ok(Added::End { lines, .. }) if lines != count => {
            format!("it was sealed after {lines} lines and has {count}, so it was cut or spliced")
        }
        Ok(Added::End { .. }) => "its lines are not those that were sealed, so it was \
                                       spliced, edited or written again by another program"
            .into(),
        _ => "its last line is not its `end`, so it was cut short or added to".into(),
    };
    Err(damaged(&problem).into())
}

fn damaged(problem: &str) -> Invalid {
    let advice = "Nothing was imported. Use all that one `tallydb export` printed, unchanged";
    Invalid::new("the export is not whole", format!("{problem}. {advice}"))
}

/// Gives an export's `calendar` to books that nobody has written to, and refuses books that have another. This comes before
/// [`begin`], so that no client can settle them on UTC while they are the export's.
pub async fn adopt(client: &Client, calendar: &Calendar) -> anyhow::Result<()> {
    let own = with_retries(|| async {
        let source = client.cluster().call(Source::request(When::Now), Via::Route).await?;
        if Source::from_response(source)?.is_none()
            && contents::is_empty(client, client.clock().await?.latest).await?
        {
            return client.adopt_calendar(calendar).await;
        }
        client.calendar().await
    });
    let own = own.await?;
    if *own == *calendar {
        return Ok(());
    }
    let rules = if own.zone() == calendar.zone() { ", by other rules" } else { "" };
    let problem = format!(
        "its days are in {}, and the cluster's in {}{rules}. Nothing was imported. Import it into a new \
         cluster, founded with no `--day-zone`: an export brings its own",
        calendar.zone(),
        own.zone(),
    );
    Err(Invalid::new("the export does not fit the cluster", problem).into())
}

/// Gives empty books to this export, unless they have it already. Returns their row, if lines may be missing.
pub async fn begin(client: &Client, export: &Origin) -> anyhow::Result<Option<Origin>> {
    let stored = with_retries(|| {
        in_one_history(client, async {
            if contents::is_empty(client, client.clock().await?.latest).await? {
                client.cluster().call(export.begin(), Via::Route).await?;
            }
            // Any import writes the row before its lines, so the row is read after them.
            contents::origin(client, When::Now).await
        })
    });
    let problem = match stored.await? {
        Some(stored) if stored.value.contents == export.contents => {
            let history = with_retries(|| client.history()).await?;
            return Ok((!Origin::is_whole(&stored, &history)).then_some(stored.value));
        }
        Some(stored) => format!("it has taken another export, of {}", stored.value.history),
        None => "it has books of its own, or a client has tried to write to it".into(),
    };
    let advice = "Nothing was imported. Import one whole export into an empty cluster. To bring \
                  later changes over, use the layers of `tallydb backup`";
    Err(Invalid::new("the cluster is not empty", format!("{problem}. {advice}")).into())
}

/// Notes that all of the export is in. If this is refused, another run has done the same.
pub async fn finish(client: &Client, row: &Origin) -> Result<(), Error> {
    with_retries(|| async { Ok(client.cluster().call(row.finish(), Via::Route).await?) })
        .await
        .map(drop)
}

/// Refuses another file at once, where the nodes would refuse each of its lines for as long as it was sent again.
pub async fn refuse_while_unfinished(client: &Client) -> anyhow::Result<()> {
    // A tenant is not shown the row.
    if client.cluster().tenant().is_none()
        && with_retries(|| contents::has_unfinished_import(client, When::Now)).await?
    {
        let problem = "nothing was imported. Let that import finish, or run it again, first";
        return Err(Invalid::new("the cluster has a part of an export", problem).into());
    }
    Ok(())
}
