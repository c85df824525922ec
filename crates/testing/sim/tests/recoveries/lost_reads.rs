//! A range goes back, and loses a write that a transaction has read.

use tally_client::{Ending, KeyRange};

use super::cells::{cluster, fall_behind, go_on_without};

#[test]
fn a_transaction_that_read_a_lost_write_conflicts() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    let commits = scene.ask(async |client| {
        let [write, got, scanned] = [(); 3].map(|()| client.raw.begin());
        write.put("voucher", "500")?;
        client.raw.commit(&write.finish(b"write")?.unwrap()).await?;
        assert!(got.get("voucher").await?.is_some());
        scanned.scan(KeyRange::prefix("v"), 10).await?;
        got.put("redeemed", "500")?;
        scanned.put("counted", "500")?;
        Ok([got.finish(b"got")?.unwrap(), scanned.finish(b"scanned")?.unwrap()])
    });
    go_on_without(&mut scene, &[1, 2, 3]);
    scene.ask(async move |client| {
        for commit in &commits {
            assert_eq!(client.raw.commit(commit).await?, Ending::Conflict);
        }
        let again = client.raw.begin();
        assert_eq!(again.get("voucher").await?, None);
        again.put("redeemed", "0")?;
        assert_ne!(client.raw.commit(&again.finish(b"again")?.unwrap()).await?, Ending::Conflict);
        Ok(())
    });
}
