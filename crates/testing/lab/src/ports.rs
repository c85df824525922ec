//! Ports that no other lab will take, even while the node that uses them is dead.
//!
//! Ports are cut into blocks. A lab owns a block's TCP ports while it holds the block's first *UDP*
//! ports, which are its time servers'. It binds those itself and hands the sockets over, so there
//! is no moment at which two labs can both succeed.
//!
//! The kernel may give a dead node's port to any outgoing connection, if that port is in the
//! machine's ephemeral range. So blocks outside that range are taken first.
//!
//! A machine has few blocks, and tests start many labs at once. A lab that finds none free waits.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::{Range, RangeInclusive},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tally_types::NodeId;

pub(crate) const MAX_NODES: u16 = 100;
/// HTTP, gRPC, peers and SQL.
const PORTS_PER_NODE: u16 = 4;
/// Time servers come first, five at most. In a secure lab they listen for TCP too.
const TIME_PORTS: u16 = 8;
const BLOCK: u16 = TIME_PORTS + MAX_NODES * PORTS_PER_NODE;
const PORTS: Range<u16> = 10_000..32_400;
/// How long a lab waits for other labs to give up a block, and how often it looks.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(300);
const CLAIM_INTERVAL: Duration = Duration::from_millis(200);

/// A block of ports, named by its first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Block(u16);

impl Block {
    /// Takes the `preferred` block if it is free, else any, and waits if none is. Returns the time
    /// servers' sockets.
    pub fn claim(preferred: Option<Self>, sockets: u16) -> anyhow::Result<(Self, Vec<UdpSocket>)> {
        let blocks = preferred.into_iter().chain(Self::candidates(ephemeral_ports()?));
        Self::claim_among(&Vec::from_iter(blocks), sockets, CLAIM_TIMEOUT, |why| {
            eprintln!("waiting for ports: {why}");
        })
    }

    /// Takes the first of `blocks` that is free. If it has to wait, it tells `on_wait` why, once.
    fn claim_among(
        blocks: &[Self],
        sockets: u16,
        timeout: Duration,
        on_wait: impl FnOnce(&str),
    ) -> anyhow::Result<(Self, Vec<UdpSocket>)> {
        let (deadline, mut on_wait) = (Instant::now() + timeout, Some(on_wait));
        loop {
            let mut why = format!("no {BLOCK} ports in a row are free in {PORTS:?}");
            for &block in blocks {
                match block.take(sockets) {
                    Ok(held) => return Ok((block, held)),
                    Err(error) => why += &format!("\n  {error:#}"),
                }
            }
            if Instant::now() >= deadline {
                bail!("after {timeout:?}, {why}");
            }
            if let Some(on_wait) = on_wait.take() {
                on_wait(&why);
            }
            thread::sleep(CLAIM_INTERVAL);
        }
    }

    /// Every block in a random order, but with those that overlap `ephemeral` last.
    fn candidates(ephemeral: RangeInclusive<u16>) -> Vec<Self> {
        let mut blocks: Vec<_> = PORTS.step_by(BLOCK.into()).map(Self).collect();
        blocks.shuffle(&mut rand::rng());
        blocks.sort_by_key(|block| {
            block.0 <= *ephemeral.end() && *ephemeral.start() < block.0 + BLOCK
        });
        blocks
    }

    fn take(self, sockets: u16) -> anyhow::Result<Vec<UdpSocket>> {
        let hold = |address| UdpSocket::bind(address).with_context(|| format!("UDP {address}"));
        let held = (0..sockets).map(|index| hold(self.address(index)));
        let held = held.collect::<anyhow::Result<_>>()?;
        for address in (0..BLOCK).map(|index| self.address(index)) {
            TcpListener::bind(address).with_context(|| format!("TCP {address}"))?;
        }
        Ok(held)
    }

    /// An address that the lab owns, and never uses.
    pub fn spare(self) -> SocketAddr {
        self.address(TIME_PORTS - 1)
    }

    pub fn time_server(self, zone: u16) -> SocketAddr {
        self.address(zone - 1)
    }

    /// A node's HTTP, gRPC, peer and SQL addresses.
    pub fn node(self, id: NodeId) -> [SocketAddr; 4] {
        [0, 1, 2, 3].map(|index| self.address(TIME_PORTS + (id.0 - 1) * PORTS_PER_NODE + index))
    }

    fn address(self, index: u16) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.0 + index).into()
    }
}

/// The ports that the kernel gives to outgoing connections.
fn ephemeral_ports() -> anyhow::Result<RangeInclusive<u16>> {
    const SETTING: &str = "/proc/sys/net/ipv4/ip_local_port_range";
    let text = match fs::read_to_string(SETTING) {
        Ok(text) => text,
        // Some sandboxes hide the setting. This is Linux's default.
        Err(_) => return Ok(32_768..=60_999),
    };
    let (first, last) = text.trim().split_once(char::is_whitespace).context(SETTING)?;
    Ok(first.parse().context(SETTING)?..=last.trim().parse().context(SETTING)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_owned_though_no_node_listens() {
        let (first, _held) = Block::claim(None, 1).unwrap();
        let (second, _) = Block::claim(Some(first), 1).unwrap();
        assert_ne!(first, second);
    }

    #[test]
    fn a_claim_waits_until_a_block_is_free() {
        // The time server's socket stays bound, so that no other lab can take the block.
        let (block, _held) = Block::claim(None, 1).unwrap();
        let program = TcpListener::bind(block.spare()).unwrap();
        let claim = Block::claim_among(&[block], 0, CLAIM_TIMEOUT, |_| drop(program));
        assert_eq!(claim.unwrap().0, block);
    }

    #[test]
    fn a_claim_that_fails_names_the_port_that_was_in_its_way() {
        let (block, _held) = Block::claim(None, 1).unwrap();
        let error = Block::claim_among(&[block], 1, Duration::ZERO, |_| {}).unwrap_err();
        let expected = format!("UDP {}: Address already in use", block.time_server(1));
        assert!(error.to_string().contains(&expected), "{error}");
    }

    #[test]
    fn blocks_outside_the_ephemeral_range_come_first() {
        let blocks = Block::candidates(16_384..=32_767);
        let is_outside = |block: &&Block| block.node(NodeId(MAX_NODES))[3].port() < 16_384;
        assert_eq!(blocks.iter().take_while(is_outside).count(), 15);
        assert_eq!(blocks.iter().filter(is_outside).count(), 15);
    }

    #[test]
    fn a_block_in_which_another_program_listens_is_passed_over() {
        let (first, held) = Block::claim(None, 1).unwrap();
        let _program = TcpListener::bind(first.node(NodeId(7))[1]).unwrap();
        drop(held);
        assert_ne!(Block::claim(Some(first), 1).unwrap().0, first);
    }
}
