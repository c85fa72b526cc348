//! What a node keeps from one life to the next: its folder, its ID and the places where it listens.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::BorrowedFd;
use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::{thread, time::Duration};

use upwell_link::sealing::{self, RootKeys};
use upwell_link::{tls::Tls, unix};
use upwell_protocol::{NodeId, PYTHON_LABEL};

use crate::disk::Folder;
use crate::os::threads::{self, Priority};
use crate::os::{self, process::Process, signals};
use crate::{Error, Listening, Options};

const LISTEN_BACKLOG: i32 = 4_096;
/// After a failure to accept, as for want of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub struct Host {
    pub options: Options,
    pub listening: Listening,
    pub tls: Tls,
    /// It stays open between lives, since a refusal that arrived late would be held against the next one.
    pub tcp: Option<TcpListener>,
    pub unix: UnixListener,
    pub root_keys: Arc<RootKeys>,
    pub folder: Option<Folder>,
    pub stop_requests: BorrowedFd<'static>,
    pub owner: Option<Process>,
    pub has_lived: bool,
}

impl Host {
    pub fn open(options: Options) -> Result<Self, Error> {
        os::allow_many_files();
        let stop_requests = signals::stop_requests()?;
        let owner = options.die_with.map(Process::open).transpose()?;
        let folder = options.dir.as_deref().map(Folder::open).transpose()?;
        let node = match (&folder, options.id) {
            (Some(folder), id) => folder.claim_for(options.key.fingerprint()).and_then(|()| folder.claim(id))?,
            (None, Some(id)) => id,
            (None, None) => NodeId(os::random()? as u32),
        };
        if let Some((folder, version)) = folder.as_ref().zip(options.labels.get(PYTHON_LABEL)) {
            folder.claim_for_python(version)?;
        }

        let cannot_listen = |address: String| move |source| Error::Listen { address, source };
        let tcp = folder.as_ref().map(|_| listen(options.listen)).transpose();
        let tcp = tcp.map_err(cannot_listen(options.listen.to_string()))?;
        let address = match &tcp {
            Some(tcp) => advertised(tcp.local_addr()?, options.advertise)?,
            None => (Ipv4Addr::LOCALHOST, 0).into(),
        };
        let socket = unix::fresh_name();
        let unix = unix::listen(&socket).map_err(cannot_listen(socket.clone()))?;
        unix.set_nonblocking(true)?;
        let root_keys = serve_keys(&socket).map_err(cannot_listen(socket.clone()))?;

        let (tls, listening) = (Tls::new(&options.key), Listening { node, address, socket });
        Ok(Host { options, listening, tls, tcp, unix, root_keys, folder, stop_requests, owner, has_lived: false })
    }
}

fn serve_keys(socket: &str) -> io::Result<Arc<RootKeys>> {
    let (listener, root_keys) = (sealing::listen(socket)?, Arc::new(RootKeys::generate()));
    let served = root_keys.clone();
    threads::spawn("keys", Priority::Normal, move || {
        for asker in listener.incoming() {
            asker.map_or_else(|_| thread::sleep(ACCEPT_PAUSE), |asker| _ = served.answer(asker));
        }
    })?;
    Ok(root_keys)
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    rustix::net::listen(&listener, LISTEN_BACKLOG)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

fn advertised(bound: SocketAddr, wanted: Option<SocketAddr>) -> Result<SocketAddr, Error> {
    let mut address = wanted.unwrap_or(bound);
    if address.port() == 0 {
        address.set_port(bound.port());
    }
    if address.ip().is_unspecified() { Err(Error::Unreachable(address)) } else { Ok(address) }
}
