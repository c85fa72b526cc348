//! What this machine has, from which a node's defaults follow.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::{env, fs, ops::RangeInclusive, thread};

use rustix::process::Resource;
use serde::{Deserialize, Serialize};
use upwell_link::memory;
use upwell_protocol::{Resources, UNIT};

use crate::args::{Amounts, Size};
use crate::{error::Error, slurm};

/// The upper end is what the store's allocator can address.
pub const STORE_BYTES: RangeInclusive<u64> = 1 << 20..=200 << 30;
const STORE_PERCENT_OF_MEMORY: u64 = 30;
/// Set aside for documentation (RFC 5737), so it is on no real network and only the default route leads there.
const FAR_AWAY: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 9);

/// What one node has, with every default filled in.
#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    pub cpus: f64,
    pub gpus: f64,
    pub resources: Amounts,
    pub store_bytes: u64,
}

impl Share {
    /// What `size` leaves open is an even share of this machine.
    pub fn new(size: &Size, nodes: u16) -> Self {
        // This respects both the process's affinity and its cgroup's quota.
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let cores = cores.min(slurm::allocated_cores().unwrap_or(usize::MAX));
        let limits = [memory::limit_bytes(), slurm::allocated_memory_bytes(gpus())];
        let memory_bytes = limits.into_iter().flatten().fold(physical_bytes(), u64::min) / u64::from(nodes);
        // The node, its workers and its drivers each map the whole store.
        let address_space_bytes = rustix::process::getrlimit(Resource::As).current.unwrap_or(u64::MAX);
        let usual_store_bytes = memory_bytes.min(address_space_bytes / 2) / 100 * STORE_PERCENT_OF_MEMORY;
        let mut resources = size.resources.clone().unwrap_or_default();
        resources.entry("memory".to_owned()).or_insert((memory_bytes - usual_store_bytes) as f64);
        Share {
            cpus: size.cpus.unwrap_or((cores / usize::from(nodes)).max(1) as f64),
            // Several nodes would each hand out the same devices.
            gpus: size.gpus.unwrap_or_else(|| if nodes == 1 { gpus() as f64 } else { 0.0 }),
            resources,
            store_bytes: size.store_bytes.unwrap_or(usual_store_bytes.clamp(*STORE_BYTES.start(), *STORE_BYTES.end())),
        }
    }

    pub fn to_resources(&self) -> Resources {
        let units = |amount: f64| (amount * UNIT as f64).round() as i64;
        let named = self
            .resources
            .iter()
            .map(|(name, amount)| (name.as_str(), *amount))
            .chain([("GPU", self.gpus), ("object_store_memory", self.store_bytes as f64)]);
        let other = named.filter(|(_, amount)| *amount > 0.0).map(|(name, amount)| (name.to_owned(), units(amount)));
        Resources { cpu: units(self.cpus), other: other.collect() }
    }
}

/// The folder that holds this user's keys, and clusters and nodes that were given no folder of their own.
pub fn home() -> PathBuf {
    upwell_link::private::home()
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// The address by which `contact`, or else the wider network, knows this machine.
pub fn own_ip(contact: Option<SocketAddr>) -> IpAddr {
    let by_name = || (host_name(), 0).to_socket_addrs().ok()?.map(|found| found.ip()).find(IpAddr::is_ipv4);
    source_ip(contact.unwrap_or(FAR_AWAY)).or_else(by_name).unwrap_or(Ipv4Addr::LOCALHOST.into())
}

/// This machine's address on the interface with this name, or in this subnet.
pub fn ip_on(network: &str) -> Result<IpAddr, Error> {
    let all = interfaces();
    let subnet =
        network.split_once('/').and_then(|(ip, bits)| Some((ip.parse::<Ipv4Addr>().ok()?, bits.parse().ok()?)));
    let prefix = |ip: Ipv4Addr, bits: u32| u64::from(ip.to_bits()) >> 32_u32.saturating_sub(bits);
    let is_in = |ip| subnet.is_some_and(|(base, bits)| prefix(base, bits) == prefix(ip, bits));
    all.iter().find(|(name, ip)| name == network || is_in(*ip)).map(|(_, ip)| (*ip).into()).ok_or_else(|| {
        let had = Vec::from_iter(all.iter().map(|(name, ip)| format!("{name} ({ip})"))).join(", ");
        Error::NoSuchNetwork { network: network.into(), host: host_name(), had }
    })
}

fn interfaces() -> Vec<(String, Ipv4Addr)> {
    let (mut first, mut all) = (std::ptr::null_mut(), Vec::new());
    // SAFETY: the list is read only until it is freed, and an address only as the kind that it says it is.
    unsafe {
        if libc::getifaddrs(&mut first) != 0 {
            return all;
        }
        for entry in std::iter::successors(first.as_ref(), |entry| entry.ifa_next.as_ref()) {
            if entry.ifa_addr.as_ref().is_some_and(|address| i32::from(address.sa_family) == libc::AF_INET) {
                let ip = u32::from_be(entry.ifa_addr.cast::<libc::sockaddr_in>().read_unaligned().sin_addr.s_addr);
                all.push((std::ffi::CStr::from_ptr(entry.ifa_name).to_string_lossy().into_owned(), ip.into()));
            }
        }
        libc::freeifaddrs(first);
    }
    all
}

/// Connecting a UDP socket consults the routing table, and sends nothing.
fn source_ip(destination: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind(if destination.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    socket.connect(destination).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

fn physical_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    system.totalram * u64::from(system.mem_unit)
}

fn gpus() -> usize {
    match env::var("CUDA_VISIBLE_DEVICES") {
        Ok(list) => count_devices(&list),
        Err(_) => fs::read_dir("/proc/driver/nvidia/gpus").map_or(0, Iterator::count),
    }
}

/// As CUDA does, which stops at the first that is neither a number nor an ID. Slurm says `NoDevFiles` for none.
fn count_devices(list: &str) -> usize {
    let is_device = |name: &&str| name.parse::<u32>().is_ok() || name.starts_with("GPU-") || name.starts_with("MIG-");
    list.split(',').map(str::trim).take_while(is_device).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_numbers_and_ids_are_devices() {
        let lists = ["", "NoDevFiles", "none", "-1", "0,2,-1,1", "0, 1", "GPU-8932f937,MIG-c1d2"];
        assert_eq!(lists.map(count_devices), [0, 0, 0, 0, 2, 2, 2]);
    }
}
