//! Keeps web pages away from a node that has no tokens.
//!
//! Such a node trusts whoever reaches its ports, and a browser on the same machine reaches them on
//! behalf of any page. There are two ways for a page to use that.
//!
//! - *Cross-site request forgery:* it sends a write, whose answer it need not see. The browser then
//!   names the page in `Origin`.
//! - *DNS rebinding:* its owner points its name at the node, and it can then read too. The browser
//!   puts that name in `Host`.
//!
//! A node with tokens needs neither check, since a browser adds no bearer token by itself.

use std::net::Ipv4Addr;

use axum::{
    extract::Request,
    http::{
        HeaderValue, Uri, Version,
        header::{HOST, ORIGIN},
        uri::Authority,
    },
};
use tally_client::Error;
use tally_types::Denial;

use crate::{Config, proto::Problem};

/// The names under which a node without tokens may be addressed.
#[derive(Debug)]
pub struct OwnHosts {
    /// `localhost`, the machine's name, and the names that the node advertises.
    own: Vec<String>,
    /// [`Config::allowed_hosts`]. A proxy may rewrite `Host`, so their pages are trusted too.
    allowed: Vec<String>,
}

impl OwnHosts {
    /// `None` for a node that asks for tokens.
    pub fn of(config: &Config) -> Option<Self> {
        let me = config.member();
        let advertised = [me.peer, me.grpc, me.http].into_iter();
        let advertised = advertised.filter_map(|it| Some(it.rsplit_once(':')?.0.to_owned()));
        let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let own = advertised.chain(["localhost".into(), machine]).collect();
        config.certs.is_none().then(|| Self { own, allowed: config.allowed_hosts.clone() })
    }

    /// Refuses a request that a foreign page may have made.
    pub fn check(&self, request: &Request, is_grpc: bool) -> Result<(), Problem> {
        let host = match request.uri().authority() {
            Some(authority) => Some(authority.as_str().as_bytes()),
            None => request.headers().get(HOST).map(HeaderValue::as_bytes),
        };
        // No browser speaks HTTP/2 without TLS, and gRPC's libraries put whatever they dialled here.
        let is_exempt = is_grpc && request.version() == Version::HTTP_2;
        if !is_exempt && host.is_some_and(|host| !self.is_own_host(host)) {
            return Err(forbidden(
                "this node has no tokens, so it answers only to its addresses, `localhost` and \
                 its own names. Add the name that you use to `allowed_hosts`",
            ));
        }
        if request.headers().get(ORIGIN).is_some_and(|origin| !self.is_own_page(origin, host)) {
            return Err(forbidden(
                "this node has no tokens, so it refuses requests from other sites' pages",
            ));
        }
        Ok(())
    }

    fn is_own_host(&self, host: &[u8]) -> bool {
        let Ok(authority) = Authority::try_from(host) else { return false };
        let name = authority.host();
        // An address cannot be rebound.
        let is_address = name.starts_with('[') || name.parse::<Ipv4Addr>().is_ok();
        is_address || is_among(name, &self.own) || is_among(name, &self.allowed)
    }

    fn is_own_page(&self, origin: &HeaderValue, host: Option<&[u8]>) -> bool {
        let Ok(origin) = Uri::try_from(origin.as_bytes()) else { return false };
        // A local file or a sandboxed frame has the origin `null`, with no scheme.
        let (Some(_), Some(page)) = (origin.scheme(), origin.authority()) else { return false };
        host.is_some_and(|host| host.eq_ignore_ascii_case(page.as_str().as_bytes()))
            || is_among(page.host(), &self.allowed)
    }
}

fn is_among(name: &str, names: &[String]) -> bool {
    let name = name.strip_suffix('.').unwrap_or(name);
    names.iter().any(|known| known.eq_ignore_ascii_case(name))
}

fn forbidden(detail: &str) -> Problem {
    Problem::because(Error::Denied(Denial::Forbidden), detail)
}

#[cfg(test)]
mod tests {
    use axum::body::Body;

    use super::*;

    fn passes(host: &str, origin: Option<&str>) -> bool {
        let config = Config {
            http_advertise: Some("db1.example.com:7402".into()),
            allowed_hosts: vec!["ledger".into()],
            ..Config::default()
        };
        let mut request = Request::post("/v1/transfers").header(HOST, host);
        if let Some(origin) = origin {
            request = request.header(ORIGIN, origin);
        }
        let request = request.body(Body::empty()).unwrap();
        OwnHosts::of(&config).unwrap().check(&request, false).is_ok()
    }

    #[test]
    fn only_addresses_and_the_nodes_own_names_pass() {
        for host in ["127.0.0.1:7402", "[::1]:7402", "LocalHost", "db1.example.com.:80", "ledger:1"]
        {
            assert!(passes(host, None), "{host}");
        }
        for host in ["example.com", "localhost.example.com", "127.0.0.1.example.com:7402", "a b"] {
            assert!(!passes(host, None), "{host}");
        }
    }

    #[test]
    fn only_the_nodes_own_pages_pass() {
        for origin in ["http://localhost:7402", "https://ledger"] {
            assert!(passes("localhost:7402", Some(origin)), "{origin}");
        }
        for origin in
            ["http://example.com", "http://localhost:3000", "http://127.0.0.2:7402", "null", ""]
        {
            assert!(!passes("localhost:7402", Some(origin)), "{origin}");
        }
    }
}
