//! The multicast groups that a socket has joined. No call lists them, but the machine lists its own, and a socket has a
//! source filter for just those of which it is a member.

use std::ffi::c_int;
use std::fs;
use std::os::fd::RawFd;

use libc::{AF_INET, AF_INET6, IPPROTO_IP, IPPROTO_IPV6};

use crate::sys::{address_mut, syscall};

const ADDRESS_BYTES: usize = size_of::<libc::sockaddr_storage>();
/// Of a `group_req`, with which a `group_filter` begins too. The mode and the number of sources follow there.
const GROUP_BYTES: usize = 8 + ADDRESS_BYTES;
const MAX_SOURCES: usize = 64;

/// The level, name and value of each option that would have a new socket join them.
pub fn memberships(socket: RawFd) -> Vec<(c_int, c_int, Vec<u8>)> {
    let mut options = Vec::new();
    for (level, group) in machines_groups() {
        let Some((mode, sources)) = filter_of(socket, level, &group) else { continue };
        let of_source = if mode == libc::MCAST_EXCLUDE {
            options.push((level, libc::MCAST_JOIN_GROUP, group.clone()));
            libc::MCAST_BLOCK_SOURCE
        } else {
            libc::MCAST_JOIN_SOURCE_GROUP
        };
        options.extend(sources.chunks(ADDRESS_BYTES).map(|source| (level, of_source, [&group, source].concat())));
    }
    options
}

/// For a machine that lacks the interface which such an option names. The kernel then goes by its routes.
pub fn on_any_interface(level: c_int, name: c_int, value: &[u8]) -> Option<Vec<u8>> {
    let names = [libc::MCAST_JOIN_GROUP, libc::MCAST_BLOCK_SOURCE, libc::MCAST_JOIN_SOURCE_GROUP];
    ([IPPROTO_IP, IPPROTO_IPV6].contains(&level) && names.contains(&name)).then(|| [&[0; 8], &value[8..]].concat())
}

fn filter_of(socket: RawFd, level: c_int, group: &[u8]) -> Option<(c_int, Vec<u8>)> {
    let mut filter = [0_u8; GROUP_BYTES + 8 + MAX_SOURCES * ADDRESS_BYTES];
    filter[..GROUP_BYTES].copy_from_slice(group);
    filter[GROUP_BYTES + 4..][..4].copy_from_slice(&(MAX_SOURCES as u32).to_ne_bytes());
    let (mut bytes, name) = (filter.len() as u32, libc::MCAST_MSFILTER as usize);
    let arguments = [socket as usize, level as usize, name, address_mut(&mut filter), address_mut(&mut bytes)];
    // SAFETY: it writes no more than that many bytes there.
    unsafe { syscall(libc::SYS_getsockopt, arguments) }.ok()?;
    let (&[mode, count, ..], _) = filter[GROUP_BYTES..].as_chunks() else { return None };
    let sources = &filter[GROUP_BYTES + 8..][..(u32::from_ne_bytes(count) as usize).min(MAX_SOURCES) * ADDRESS_BYTES];
    Some((c_int::from_ne_bytes(mode), sources.to_vec()))
}

/// Each with its level.
fn machines_groups() -> Vec<(c_int, Vec<u8>)> {
    let table = |name| fs::read_to_string(format!("/proc/thread-self/net/{name}")).unwrap_or_default();
    let (mut groups, mut interface) = (Vec::new(), 0);
    for line in table("igmp").lines() {
        let first = line.split_whitespace().next().unwrap_or_default();
        if !line.starts_with('\t') {
            interface = first.parse().unwrap_or(0);
        } else if let Ok(address) = u32::from_str_radix(first, 16) {
            groups.push((IPPROTO_IP, group(interface, AF_INET, 4, &address.to_ne_bytes())));
        }
    }
    for line in table("igmp6").lines() {
        if let [interface, _, address, ..] = Vec::from_iter(line.split_whitespace())[..]
            && let (Ok(interface), Ok(address)) = (interface.parse(), u128::from_str_radix(address, 16))
        {
            groups.push((IPPROTO_IPV6, group(interface, AF_INET6, 8, &address.to_be_bytes())));
        }
    }
    groups
}

/// A `group_req`. That family's socket addresses have the `address` at this `offset`.
fn group(interface: u32, family: c_int, offset: usize, address: &[u8]) -> Vec<u8> {
    let mut group = vec![0; GROUP_BYTES];
    group[..4].copy_from_slice(&interface.to_ne_bytes());
    group[8..10].copy_from_slice(&(family as u16).to_ne_bytes());
    group[8 + offset..][..address.len()].copy_from_slice(address);
    group
}
