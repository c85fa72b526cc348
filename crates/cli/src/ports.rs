//! Choosing ports that a node can come back to.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, ops::Range, ops::RangeInclusive};

use rustix::net::{Shutdown, shutdown};

use crate::error::Error;

/// Where a node that is run by hand starts looking.
const USUAL_PORT: u16 = 7733;
/// Above those of most services, and below those that Kubernetes and Linux hand out.
const LOCAL_CLUSTER_PORTS: Range<u16> = 10_000..30_000;
/// The search among those starts one port further each time that this passes, and so comes round in 500 s.
const SWEEP_STEP: Duration = Duration::from_millis(25);

/// A free port, which other `upwell` commands will not choose for as long as this lives.
pub struct Claim {
    pub endpoint: SocketAddr,
    /// Holding the port itself would keep the node from it. An abstract name is as exclusive, and as easily let go.
    _name: UnixDatagram,
}

fn claim(ip: IpAddr, port: u16) -> Option<Claim> {
    let name = UnixDatagram::bind_addr(&unix::SocketAddr::from_abstract_name(format!("upwell-port-{port}")).ok()?);
    let claim = Claim { endpoint: SocketAddr::new(ip, port), _name: name.ok()? };
    TcpListener::bind(claim.endpoint).is_ok_and(release).then_some(claim)
}

/// To close it is not enough: a child that another thread is starting has a copy until its `exec`.
fn release(probe: TcpListener) -> bool {
    shutdown(probe, Shutdown::Both).is_ok()
}

pub fn for_lone_node(ip: IpAddr) -> Result<Claim, Error> {
    (USUAL_PORT..LOCAL_CLUSTER_PORTS.start).find_map(|port| claim(ip, port)).ok_or(Error::NoPorts(1))
}

/// A cluster that is made in the next few minutes gets other ports, even if a node of this one is down by then.
pub fn for_local_cluster(count: usize) -> Result<Vec<Claim>, Error> {
    for_local_cluster_at(UNIX_EPOCH.elapsed().unwrap_or_default(), count)
}

fn for_local_cluster_at(now: Duration, count: usize) -> Result<Vec<Claim>, Error> {
    // Any outgoing connection might be given one of these.
    let ephemeral = ephemeral_ports();
    let mut ports: Vec<u16> = LOCAL_CLUSTER_PORTS.collect();
    let first = (now.as_millis() / SWEEP_STEP.as_millis()) as usize % ports.len();
    ports.rotate_left(first);
    ports.sort_by_key(|port| ephemeral.contains(port));
    let claims: Vec<_> =
        ports.into_iter().filter_map(|port| claim(Ipv4Addr::LOCALHOST.into(), port)).take(count).collect();
    if claims.len() == count { Ok(claims) } else { Err(Error::NoPorts(count)) }
}

fn ephemeral_ports() -> RangeInclusive<u16> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut ends = text.split_whitespace().filter_map(|end| end.parse().ok());
    ends.next().unwrap_or(u16::MAX)..=ends.next().unwrap_or(u16::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claimed_port_is_free_for_its_node_but_not_for_another_claim() {
        let claims = for_local_cluster(1).unwrap();
        let endpoint = claims[0].endpoint;
        assert!(claim(endpoint.ip(), endpoint.port()).is_none());
        TcpListener::bind(endpoint).unwrap();
    }

    #[test]
    fn clusters_that_are_made_one_after_another_share_no_port() {
        let claims = (0..8).flat_map(|minute| for_local_cluster_at(Duration::from_secs(60 * minute), 3).unwrap());
        let ports: Vec<_> = claims.map(|claim| claim.endpoint.port()).collect();
        assert!(ports.is_sorted_by(|earlier, later| earlier < later), "{ports:?}");
    }

    #[test]
    fn a_claimed_port_is_free_though_a_child_has_a_copy_of_the_probe() {
        let claims = for_local_cluster(1).unwrap();
        let probe = TcpListener::bind(claims[0].endpoint).unwrap();
        let _inherited = probe.try_clone().unwrap();
        assert!(release(probe));
        TcpListener::bind(claims[0].endpoint).unwrap();
    }
}
