//! The `Changes` service. A stream has no task of its own: it scans only while the transport asks
//! it for a page.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use tonic::{Request, Response, Status};

use crate::{
    access::Grant,
    api::Api,
    proto::{ChangePage, FollowRequest, ListChangesRequest, changes_server},
};

pub struct Changes(pub Arc<Api>);

#[tonic::async_trait]
impl changes_server::Changes for Changes {
    type FollowStream = BoxStream<'static, Result<ChangePage, Status>>;

    async fn list_changes(
        &self,
        request: Request<ListChangesRequest>,
    ) -> Result<Response<ChangePage>, Status> {
        let (_, mut extensions, request) = request.into_parts();
        Ok(Response::new(self.0.list_changes(request, extensions.remove::<Grant>()).await?))
    }

    async fn follow(
        &self,
        request: Request<FollowRequest>,
    ) -> Result<Response<Self::FollowStream>, Status> {
        let (_, mut extensions, request) = request.into_parts();
        let pages = self.0.clone().follow_changes(request, extensions.remove::<Grant>())?;
        Ok(Response::new(pages.map_err(Status::from).boxed()))
    }
}
