//! Fault controls. Only a lab's nodes have these routes.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::State,
    routing::{get, put},
};

use super::extract::Payload;
use crate::{DiskFaults, Faults, NetworkFaults, peer::Peers, store::DiskHealth};

#[derive(Clone)]
pub struct Controls {
    pub peers: Arc<Peers>,
    pub disk: Arc<DiskHealth>,
}

impl Controls {
    pub fn routes(self) -> Router {
        Router::new()
            .route("/lab/faults", get(show))
            .route(NetworkFaults::PATH, put(set_network))
            .route(DiskFaults::PATH, put(set_disk))
            .with_state(self)
    }
}

async fn show(State(lab): State<Controls>) -> Json<Faults> {
    Json(Faults { network: lab.peers.faults(), disk: lab.disk.faults() })
}

async fn set_network(
    lab: State<Controls>,
    Payload(faults): Payload<NetworkFaults>,
) -> Json<Faults> {
    tracing::warn!(?faults, "network faults set");
    lab.peers.set_faults(faults);
    show(lab).await
}

async fn set_disk(lab: State<Controls>, Payload(faults): Payload<DiskFaults>) -> Json<Faults> {
    tracing::warn!(?faults, "disk faults set");
    lab.disk.set(faults);
    show(lab).await
}
