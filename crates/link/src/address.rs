//! The one string that leads to a cluster.

use std::net::{SocketAddr, ToSocketAddrs};
use std::{fmt, str::FromStr, sync::mpsc, thread, time::Duration};

use crate::{Error, Fingerprint, Key, tls, unhex};

/// How long the nodes of an address without a fingerprint get to say which cluster they are.
const IDENTIFY_TIMEOUT: Duration = Duration::from_secs(3);
const LOCAL_PREFIX: &str = "unix:";
/// What a node tells its workers, so that a command which they run can reach it. Both are empty if it has no port.
pub const NODE_ADDRESS_VARIABLE: &str = "UPWELL_NODE_ADDRESS";
pub const NODE_KEY_FILE_VARIABLE: &str = "UPWELL_NODE_KEY_FILE";

/// Holds no secret, so it is safe to print.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// `host:port,host:port/fingerprint`. Any one living endpoint is enough, and the fingerprint is optional.
    Network { endpoints: Vec<String>, cluster: Option<Fingerprint> },
    /// `unix:name`: one node's Unix socket, which needs no key.
    Local(String),
}

impl Address {
    pub fn new(endpoints: impl IntoIterator<Item = SocketAddr>, key: &Key) -> Self {
        let endpoints = endpoints.into_iter().map(|endpoint| endpoint.to_string()).collect();
        Address::Network { endpoints, cluster: Some(key.fingerprint()) }
    }

    /// The endpoints in the order listed. A host that cannot be looked up is left out, unless all are such.
    pub fn resolve(&self) -> Result<Vec<SocketAddr>, Error> {
        let Address::Network { endpoints, .. } = self else { return Err(self.unfit("it names no host")) };
        let mut found = Vec::new();
        let mut error = self.unfit("it names no host");
        for host in endpoints {
            match host.to_socket_addrs() {
                Ok(addresses) => found.extend(addresses),
                Err(source) => error = Error::UnknownHost { host: host.clone(), source },
            }
        }
        if found.is_empty() { Err(error) } else { Ok(found) }
    }

    /// This user's key for the cluster. If the address has no fingerprint, its nodes are asked for theirs.
    pub fn key(&self) -> Result<Key, Error> {
        if let Address::Network { cluster: Some(cluster), .. } = self {
            return Key::find(*cluster);
        }
        Key::from_environment()?.map_or_else(|| Key::find(self.identify()?), Ok)
    }

    fn identify(&self) -> Result<Fingerprint, Error> {
        let (sender, answers) = mpsc::channel();
        for endpoint in self.resolve()? {
            let sender = sender.clone();
            thread::spawn(move || sender.send(tls::identify(endpoint, IDENTIFY_TIMEOUT)));
        }
        drop(sender);
        let mut best = self.unfit("it names no host");
        for answer in answers {
            match answer {
                Ok(cluster) => return Ok(cluster),
                Err(error) if !best.is_mismatch() => best = error,
                Err(_) => {}
            }
        }
        Err(best)
    }

    fn unfit(&self, reason: &'static str) -> Error {
        Error::BadAddress { text: self.to_string(), reason }
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let bad = |reason| Error::BadAddress { text: text.to_owned(), reason };
        if let Some(name) = text.trim().strip_prefix(LOCAL_PREFIX) {
            return if name.is_empty() { Err(bad("it names no socket")) } else { Ok(Address::Local(name.to_owned())) };
        }
        let (list, cluster) = text.trim().split_once('/').map_or((text, None), |(list, rest)| (list, Some(rest)));
        let endpoints: Vec<String> = list.split(',').map(|endpoint| endpoint.trim().to_owned()).collect();
        let has_port = |endpoint: &String| {
            endpoint.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
        };
        if !endpoints.iter().all(has_port) {
            return Err(bad("expected host:port, or several with commas between them"));
        }
        let cluster = cluster.map(|digits| unhex(digits).ok_or_else(|| bad("its fingerprint is damaged")));
        Ok(Address::Network { endpoints, cluster: cluster.transpose()?.map(Fingerprint) })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Address::Network { endpoints, cluster: Some(cluster) } => write!(f, "{}/{cluster}", endpoints.join(",")),
            Address::Network { endpoints, cluster: None } => f.write_str(&endpoints.join(",")),
            Address::Local(name) => write!(f, "{LOCAL_PREFIX}{name}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_address_survives_being_printed() {
        for text in ["a:1,[::1]:2/0123456789abcdef", "127.0.0.1:7000", "unix:upwell-00"] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn what_is_not_an_address_is_refused() {
        for text in ["", "host", ":1", "a:1,", "a:99999", "a:1/12", "unix:", "ray://a:1"] {
            assert!(matches!(text.parse::<Address>(), Err(Error::BadAddress { .. })), "{text}");
        }
    }
}
