//! The messages and services of `proto/tallydb/v1`, with gRPC clients for them.

#![allow(missing_docs, clippy::all, reason = "generated")]

tonic::include_proto!("tallydb.v1");

/// What gRPC reflection serves.
pub(crate) const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
