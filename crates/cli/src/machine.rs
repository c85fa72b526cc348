//! What this machine has, from which a node's defaults follow.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};
use std::{env, fs, ops::RangeInclusive, thread};

use serde::{Deserialize, Serialize};
use upwell_protocol::{Resources, UNIT};

use crate::args::{Amounts, Size};
use crate::slurm;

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
        let memory_bytes = memory_bytes().min(slurm::allocated_memory_bytes().unwrap_or(u64::MAX)) / u64::from(nodes);
        let usual_store_bytes = memory_bytes / 100 * STORE_PERCENT_OF_MEMORY;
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

/// Connecting a UDP socket consults the routing table, and sends nothing.
fn source_ip(destination: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind(if destination.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    socket.connect(destination).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

fn gpus() -> usize {
    match env::var("CUDA_VISIBLE_DEVICES") {
        Ok(list) => list.split(',').take_while(|device| !device.is_empty() && !device.starts_with('-')).count(),
        Err(_) => fs::read_dir("/proc/driver/nvidia/gpus").map_or(0, Iterator::count),
    }
}

/// The machine's memory, or the tightest limit of the cgroups that this process is in.
fn memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let physical_bytes = system.totalram * u64::from(system.mem_unit);
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit_files = memberships.lines().filter_map(|line| match line.splitn(3, ':').collect::<Vec<_>>()[..] {
        [_, "", group] => Some(("/sys/fs/cgroup", group, "memory.max")),
        [_, "memory", group] => Some(("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes")),
        _ => None,
    });
    let limits = limit_files.flat_map(|(root, group, file)| {
        Path::new(group.trim_start_matches('/'))
            .ancestors()
            .filter_map(move |group| fs::read_to_string(Path::new(root).join(group).join(file)).ok())
            .filter_map(|limit| limit.trim().parse::<u64>().ok())
    });
    limits.fold(physical_bytes, u64::min)
}
