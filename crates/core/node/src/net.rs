//! The way from the node to its peers and clients.
//!
//! All that the node has to say to one peer collects in a [`frame`]. Frames, and replies to
//! clients, wait in the [`outbox`] until [`pacing`] lets them go. The driver then passes each frame
//! through the [`splitter`], which cuts it to size. Heartbeats travel as a [`delta_list`], so that
//! idle ranges cost almost no bytes. If the way to a peer is broken, [`links`] finds another.
//! Entries for a peer that has fallen behind first pass through [`catch_up`]. A relay sends calls as a
//! [`parcel`], and remembers them as [`passed`]. A frame may arrive twice, so parcels are checked against a [`replay_window`].

pub(crate) mod catch_up;
pub(crate) mod delta_list;
pub(crate) mod frame;
pub(crate) mod links;
pub(crate) mod outbox;
pub(crate) mod pacing;
pub(crate) mod parcel;
pub(crate) mod passed;
pub(crate) mod replay_window;
pub(crate) mod splitter;
