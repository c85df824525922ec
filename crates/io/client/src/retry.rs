//! Outlasting an outage, for long jobs that have no deadline of their own.

use std::time::Duration;

use tally_ledger::Error;
use tokio::time::{Instant, sleep};

/// Long enough for an election or a restart.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
pub(crate) const PAUSE: Duration = Duration::from_millis(100);

/// For commands that go on until they are stopped. It tries for as long as the errors are transient, and says so on
/// standard error.
pub async fn until_answered<T>(
    mut attempt: impl AsyncFnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    loop {
        match attempt().await {
            Err(error) if error.is_passing() => eprintln!("tallydb: {error}; trying again"),
            result => return result,
        }
        sleep(5 * PAUSE).await;
    }
}

/// Retries an idempotent operation for up to two minutes, while its error [is
/// transient](Error::is_passing). The error returned is that of the last try, so it does not say
/// that an earlier try had no effect.
pub async fn with_retries<T, F>(mut operation: impl FnMut() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match operation().await {
            Err(error) if error.is_passing() && Instant::now() < deadline => sleep(PAUSE).await,
            result => return result,
        }
    }
}
