//! A socket that leads out of the process comes back as it would after a broken link: its address is bound again, and
//! a connection gives what had arrived and is then reset.

use std::ffi::{OsStr, c_int};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType, sockopt};
use serde::{Deserialize, Serialize};

use super::inventory::MAX_ARRIVING_BYTES;
use super::multicast;
use crate::sys::{address_mut, borrow, syscall};

/// The process that had the address may not have quite ended.
const BIND_TIMEOUT: Duration = Duration::from_secs(2);
const BIND_RETRY: Duration = Duration::from_millis(20);
const OPTIONS: &[(c_int, c_int)] = &[
    (libc::SOL_SOCKET, libc::SO_REUSEADDR),
    (libc::SOL_SOCKET, libc::SO_REUSEPORT),
    (libc::SOL_SOCKET, libc::SO_KEEPALIVE),
    (libc::SOL_SOCKET, libc::SO_BROADCAST),
    (libc::SOL_SOCKET, libc::SO_PASSCRED),
    (libc::SOL_SOCKET, libc::SO_LINGER),
    (libc::SOL_SOCKET, libc::SO_RCVTIMEO),
    (libc::SOL_SOCKET, libc::SO_SNDTIMEO),
    (libc::IPPROTO_IPV6, libc::IPV6_V6ONLY),
    (libc::IPPROTO_IPV6, libc::IPV6_MULTICAST_IF),
    (libc::IPPROTO_IPV6, libc::IPV6_MULTICAST_HOPS),
    (libc::IPPROTO_IP, libc::IP_MULTICAST_IF),
    (libc::IPPROTO_IP, libc::IP_MULTICAST_TTL),
    (libc::IPPROTO_TCP, libc::TCP_NODELAY),
    (libc::IPPROTO_TCP, libc::TCP_KEEPIDLE),
    (libc::IPPROTO_TCP, libc::TCP_KEEPINTVL),
    (libc::IPPROTO_TCP, libc::TCP_KEEPCNT),
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Socket {
    family: u16,
    kind: u32,
    /// The level, name and value of each that is not zeros.
    options: Vec<(c_int, c_int, Vec<u8>)>,
    role: Role,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Role {
    /// Or one that is being made, or has failed. If the peer had closed it, it ends rather than is reset.
    Connection { queued: Vec<u8>, has_ended: bool },
    /// Datagrams that were waiting are lost, as any may be.
    Endpoint { own: Option<Address>, peer: Option<Address>, is_listening: bool },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Address {
    Internet(SocketAddr),
    Abstract(Vec<u8>),
    /// With the mode of the socket's file, if it still has one.
    Path(Vec<u8>, Option<u32>),
}

impl Address {
    fn of(address: net::SocketAddrAny) -> Option<Self> {
        if let Ok(internet) = SocketAddr::try_from(address.clone()) {
            return (internet.port() != 0).then_some(Address::Internet(internet));
        }
        let unix = SocketAddrUnix::try_from(address).ok()?;
        let Some(path) = unix.path_bytes().filter(|path| !path.is_empty()) else {
            return unix.abstract_name().filter(|name| !name.is_empty()).map(|name| Address::Abstract(name.into()));
        };
        let file = fs::metadata(OsStr::from_bytes(path)).ok().filter(|file| file.file_type().is_socket());
        Some(Address::Path(path.into(), file.map(|file| file.permissions().mode() & 0o7777)))
    }

    /// `folder` is the working folder that the process had.
    fn resolve(&self, folder: &Path) -> io::Result<net::SocketAddrAny> {
        Ok(match self {
            Address::Internet(address) => (*address).into(),
            Address::Abstract(name) => SocketAddrUnix::new_abstract_name(name)?.into(),
            Address::Path(path, _) => SocketAddrUnix::new(folder.join(OsStr::from_bytes(path)))?.into(),
        })
    }
}

impl Socket {
    /// `None` if it is of a kind that cannot be made again. It changes nothing that the program could notice.
    pub fn read(number: RawFd) -> Option<Self> {
        let socket = borrow(number);
        let (own, kind) = (net::getsockname(socket).ok()?, sockopt::socket_type(socket).ok()?);
        let family = own.address_family();
        let is_usual = match sockopt::socket_protocol(socket).ok()? {
            None => family == AddressFamily::UNIX,
            Some(it) => {
                [net::ipproto::TCP, net::ipproto::UDP].contains(&it)
                    && [AddressFamily::INET, AddressFamily::INET6].contains(&family)
            }
        };
        if !is_usual || kind == SocketType::RAW {
            return None;
        }
        let (peer, is_listening) = (net::getpeername(socket).ok().flatten(), sockopt::socket_acceptconn(socket).ok()?);
        let role = if kind == SocketType::DGRAM || is_listening || is_unused(number) {
            Role::Endpoint { own: Address::of(own), peer: peer.and_then(Address::of), is_listening }
        } else {
            let queued = Vec::with_capacity(ioctl_fionread(socket).unwrap_or(0) as usize + MAX_ARRIVING_BYTES);
            Role::Connection { queued, has_ended: false }
        };
        let options = OPTIONS.iter().filter_map(|&(level, name)| Some((level, name, option(number, level, name)?)));
        let groups =
            (kind == SocketType::DGRAM && family != AddressFamily::UNIX).then(|| multicast::memberships(number));
        let options = options.chain(groups.unwrap_or_default()).collect();
        Some(Socket { family: family.as_raw(), kind: kind.as_raw(), options, role })
    }

    /// Reads what has arrived, once the process is stopped. It does not allocate.
    pub fn refresh(&mut self, number: RawFd) -> io::Result<()> {
        let (socket, is_stream) = (borrow(number), self.kind == SocketType::STREAM.as_raw());
        match &mut self.role {
            Role::Connection { queued, has_ended } => {
                // In this order, since nothing arrives after the end. To read an empty one would clear its error.
                let (events, bytes) = (events(number), ioctl_fionread(socket).unwrap_or(0) as usize);
                queued.resize(if is_stream { bytes.min(queued.capacity()) } else { 0 }, 0);
                if !queued.is_empty() {
                    let copied = net::recv(socket, &mut queued[..], RecvFlags::PEEK | RecvFlags::DONTWAIT)?.0;
                    queued.truncate(copied);
                }
                let is_closed = events.contains(PollFlags::RDHUP) && !events.contains(PollFlags::ERR);
                *has_ended = is_closed && queued.len() == bytes;
                Ok(())
            }
            Role::Endpoint { is_listening, .. } => {
                let is_as_it_was = *is_listening || self.kind == SocketType::DGRAM.as_raw() || is_unused(number);
                if is_as_it_was { Ok(()) } else { Err(Errno::ISCONN.into()) }
            }
        }
    }

    /// Both ends of a new connection of this one's family.
    pub fn connect_pair(&self) -> io::Result<(OwnedFd, OwnedFd)> {
        loopback(AddressFamily::from_raw(self.family)).or_else(|_| loopback(AddressFamily::INET))
    }

    pub fn set_options(&self, socket: &OwnedFd) {
        for (level, name, value) in &self.options {
            if !set_option(socket, *level, *name, value) {
                multicast::on_any_interface(*level, *name, value).map(|it| set_option(socket, *level, *name, &it));
            }
        }
    }

    /// A trial takes no address, since the process itself still has it.
    pub fn open(&self, folder: &Path, is_trial: bool) -> io::Result<OwnedFd> {
        let (family, kind) = (AddressFamily::from_raw(self.family), SocketType::from_raw(self.kind));
        let socket = match &self.role {
            Role::Connection { queued, has_ended } if !is_trial => broken_connection(family, kind, queued, *has_ended)?,
            _ => net::socket(family, kind, None)?,
        };
        self.set_options(&socket);
        if let (Role::Endpoint { own, peer, is_listening }, false) = (&self.role, is_trial) {
            if let (Some(own @ Address::Internet(_)), Some(_)) = (own, peer) {
                // It is a client, and could not send from an address that has gone with its machine.
                _ = net::bind(&socket, &own.resolve(folder)?);
            } else if let Some(own) = own {
                let named = |error| io::Error::other(format!("cannot bind {} again: {error}", describe(own)));
                bind(&socket, kind, own, folder).map_err(named)?;
            }
            if *is_listening {
                net::listen(&socket, libc::SOMAXCONN)?;
            }
            // A peer that has gone is the program's to find out about.
            _ = peer.as_ref().map(|peer| peer.resolve(folder).map(|peer| net::connect(&socket, &peer)));
        }
        Ok(socket)
    }
}

fn events(number: RawFd) -> PollFlags {
    let socket = borrow(number);
    let mut polled = [PollFd::new(&socket, PollFlags::RDHUP | PollFlags::OUT)];
    poll(&mut polled, Some(&Timespec::default())).map_or(PollFlags::ERR, |_| polled[0].revents())
}

/// A stream that has never been connected counts as hung up and writable, and as nothing else.
fn is_unused(number: RawFd) -> bool {
    events(number) == PollFlags::HUP | PollFlags::OUT
}

fn describe(address: &Address) -> String {
    match address {
        Address::Internet(address) => address.to_string(),
        Address::Abstract(name) | Address::Path(name, _) => String::from_utf8_lossy(name).into(),
    }
}

fn option(number: RawFd, level: c_int, name: c_int) -> Option<Vec<u8>> {
    let (mut value, mut bytes) = ([0_u8; 16], 16_u32);
    let arguments = [number as usize, level as usize, name as usize, address_mut(&mut value), address_mut(&mut bytes)];
    // SAFETY: it writes no more than that many bytes there.
    unsafe { syscall(libc::SYS_getsockopt, arguments) }.ok()?;
    Some(value[..bytes as usize].to_vec()).filter(|value| value.iter().any(|byte| *byte != 0))
}

fn set_option(socket: &OwnedFd, level: c_int, name: c_int, value: &[u8]) -> bool {
    // SAFETY: it reads that many bytes there.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value.as_ptr().cast(), value.len() as u32) == 0 }
}

fn bind(socket: &OwnedFd, kind: SocketType, own: &Address, folder: &Path) -> io::Result<()> {
    let (address, deadline) = (own.resolve(folder)?, Instant::now() + BIND_TIMEOUT);
    let mut file = None;
    match own {
        Address::Internet(_) => {
            // The address may have gone with its machine, and the old process's connections linger on this one.
            set_option(socket, libc::IPPROTO_IP, libc::IP_FREEBIND, &1_i32.to_ne_bytes());
            _ = (kind == SocketType::STREAM).then(|| sockopt::set_socket_reuseaddr(socket, true));
        }
        Address::Abstract(_) => {}
        // Nobody could reach it, and whatever has the path now is somebody else's.
        Address::Path(_, None) => return Ok(bind_to_no_name(socket)?),
        Address::Path(path, Some(mode)) => {
            let path = folder.join(OsStr::from_bytes(path));
            // The file is made with no more than this, so it is never open to others.
            rustix::fs::fchmod(socket, rustix::fs::Mode::from_bits_retain(*mode))?;
            file = Some((path, *mode));
        }
    }
    while let Err(error) = net::bind(socket, &address) {
        if ![Errno::ADDRINUSE, Errno::NOENT].contains(&error) || Instant::now() > deadline {
            return Err(error.into());
        }
        match &file {
            // The folder that it was in may have been what kept others from it. Its last owner may only now remove it.
            Some((path, _)) if error == Errno::NOENT => path
                .parent()
                .map_or(Ok(()), |folder| fs::DirBuilder::new().recursive(true).mode(0o700).create(folder))?,
            Some((path, _)) if is_abandoned(path, &address)? => _ = fs::remove_file(path),
            _ => thread::sleep(BIND_RETRY),
        }
    }
    file.map_or(Ok(()), |(path, mode)| fs::set_permissions(path, fs::Permissions::from_mode(mode)))
}

fn bind_to_no_name(socket: &OwnedFd) -> rustix::io::Result<()> {
    net::bind(socket, &SocketAddrUnix::new_unnamed())
}

/// Whether it is the file of a socket that has been closed. A living stream's answers that it is of another type, and
/// so accepts no connection from this.
fn is_abandoned(path: &Path, address: &net::SocketAddrAny) -> io::Result<bool> {
    let probe = net::socket(AddressFamily::UNIX, SocketType::DGRAM, None)?;
    let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    Ok(is_socket && net::connect(&probe, address) == Err(Errno::CONNREFUSED))
}

fn broken_connection(family: AddressFamily, kind: SocketType, queued: &[u8], has_ended: bool) -> io::Result<OwnedFd> {
    let local = || net::socketpair(AddressFamily::UNIX, kind, SocketFlags::empty(), None);
    let (near, far) = if family == AddressFamily::UNIX { local()? } else { loopback(family).or_else(|_| local())? };
    _ = sockopt::set_socket_send_buffer_size(&far, queued.len().max(1 << 16));
    let sent = if queued.is_empty() { 0 } else { net::send(&far, queued, SendFlags::DONTWAIT).unwrap_or(0) };
    if !has_ended || sent < queued.len() {
        // Bytes that are still on their way would be lost with the reset.
        let deadline = Instant::now() + BIND_RETRY * 5;
        while (ioctl_fionread(&near)? as usize) < sent && Instant::now() < deadline {
            thread::yield_now();
        }
        // A socket that is closed with a byte unread resets its peer.
        net::send(&near, &[0], SendFlags::empty())?;
        poll(&mut [PollFd::new(&far, PollFlags::IN)], None)?;
    }
    Ok(near)
}

fn loopback(family: AddressFamily) -> io::Result<(OwnedFd, OwnedFd)> {
    let host: std::net::IpAddr =
        if family == AddressFamily::INET { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
    let (listener, near) = (std::net::TcpListener::bind((host, 0))?, net::socket(family, SocketType::STREAM, None)?);
    sockopt::set_socket_recv_buffer_size(&near, i32::MAX as usize / 2)?;
    net::connect(&near, &listener.local_addr()?)?;
    let own = SocketAddr::try_from(net::getsockname(&near)?)?;
    loop {
        // What had arrived is for nobody else who may have connected meanwhile.
        if let Some((far, _)) = Some(listener.accept()?).filter(|(_, peer)| *peer == own) {
            return Ok((near, far.into()));
        }
    }
}
