//! Parses and plans on threads apart from those that serve sessions.
//!
//! A short query can take years to plan, and nothing interrupts the parser or the planner. Its
//! session stops waiting as it would for any query. If the thread goes on for long after that, the
//! only way to stop it is to end the process, which the node starts again for the next connection.

use std::{process, time::Duration};

use datafusion::common::DataFusionError;
use tokio::{runtime::Handle, sync::oneshot, task::spawn_blocking, time::timeout};

use crate::{
    connection::Connection,
    engine::Engine,
    error::{Error, Result},
};

/// How many statements are planned at once.
pub const THREADS: usize = 8;
/// How long a session waits for a plan, if it has no shorter `statement_timeout`.
const MAX_WAIT: Duration = Duration::from_secs(60);
/// However short its `statement_timeout`, a session must be able to have a `RESET` parsed.
const MIN_WAIT: Duration = Duration::from_secs(1);
/// How long a thread may go on with a plan for which nobody waits.
const GRACE: Duration = Duration::from_secs(30);

/// For the parts of planning that are `async`, though they wait for nothing.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    Handle::current().block_on(work)
}

impl Connection {
    pub fn plan<T: Send + 'static, F: FnOnce(&Engine) -> Result<T> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let server = self.slot.server.clone();
        let limit = self.session.timeout().unwrap_or(MAX_WAIT).clamp(MIN_WAIT, MAX_WAIT);
        let planned = async move {
            let permit = server.planners.clone().acquire_owned().await;
            let (mut answer, answered) = oneshot::channel();
            tokio::spawn(async move {
                let _permit = permit;
                let mut thread = spawn_blocking(move || work(&server.engine));
                tokio::select! {
                    result = &mut thread => drop(answer.send(result)),
                    () = answer.closed() => if timeout(GRACE, thread).await.is_err() {
                        tracing::error!("a query that was stopped is still being planned");
                        tally_system::stderr::flush();
                        process::exit(1);
                    },
                }
            });
            match answered.await {
                Ok(Ok(result)) => result,
                _ => Err(DataFusionError::Internal("the planner panicked".into()).into()),
            }
        };
        async move { timeout(limit, planned).await.unwrap_or(Err(Error::Canceled("statement timeout"))) }
    }
}
