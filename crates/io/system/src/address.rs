//! The form of an address. One that is mistyped is often not missed until the others in its list are down.

use std::{io, net::SocketAddr};

/// Refuses anything but `host:port`, where the host is a name, an IPv4 address, or an IPv6 address in brackets.
pub fn check(address: &str) -> io::Result<()> {
    let is_name = |host: &str| {
        !host.is_empty() && host.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
    };
    let is_port = |port: &str| port.parse::<u16>().is_ok_and(|port| port > 0);
    let is_named =
        address.split_once(':').is_some_and(|(host, port)| is_name(host) && is_port(port));
    if is_named || address.parse::<SocketAddr>().is_ok() {
        return Ok(());
    }
    let message = format!("{address:?} is not of the form host:port");
    Err(io::Error::new(io::ErrorKind::InvalidInput, message))
}

#[test]
fn only_a_host_and_a_port_make_an_address() {
    for good in ["db-1.example.test:7401", "db_1:1", "127.0.0.1:7401", "[::1]:7401"] {
        check(good).unwrap();
    }
    let bad = ["", "db1", "db1:", ":7401", " db1:7401", "db1:7401 ", "db1:74010", "::1:7401"];
    for bad in bad.into_iter().chain(["a:1 b:2", "a:1;b:2", "\u{feff}a:1", "\"a:1\""]) {
        assert!(check(bad).unwrap_err().to_string().contains("host:port"), "{bad}");
    }
}
