//! The node's replicas: the running ones in the [`table`], what is left of the [`stopped`] ones,
//! and those on their way to or from another node as a [`snapshot`].

pub(crate) mod condition;
pub(crate) mod snapshot;
pub(crate) mod stopped;
pub(crate) mod table;
