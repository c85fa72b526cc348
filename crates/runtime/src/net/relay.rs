//! Passes a driver's connection on to a node that it cannot reach. The two shake hands with each other, so this only
//! copies bytes.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::{sync::Arc, time::Duration};

use rustix::net::{Shutdown, shutdown};
use tracing::warn;

use super::Connection;
use super::connection::tune;
use crate::os::threads::{self, Priority};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub fn start(caller: Connection, to: SocketAddr) {
    if let Err(error) = threads::spawn("relay", Priority::Normal, move || drop(run(caller, to))) {
        warn!("cannot pass a connection on to {to}: {error}");
    }
}

fn run(caller: Connection, to: SocketAddr) -> io::Result<()> {
    let Some((near, mut tls)) = caller.into_parts() else { return Ok(()) };
    let far = TcpStream::connect_timeout(&to, CONNECT_TIMEOUT)?;
    tune(&far)?;
    rustix::io::ioctl_fionbio(&near, false)?;
    tls.writer().write_all(&[0])?;
    while tls.wants_write() {
        tls.write_tls(&mut &near)?;
    }
    let ends = Arc::new((near, far));
    let pass = |from: &mut dyn Read, to: &mut dyn Write, (near, far): &(_, _)| {
        let _ = io::copy(from, to);
        _ = (shutdown(near, Shutdown::Both), shutdown(far, Shutdown::Both));
    };
    let same = ends.clone();
    threads::spawn("relay", Priority::Normal, move || pass(&mut &same.1, &mut &same.0, &same))?;
    pass(&mut &ends.0, &mut &ends.1, &ends);
    Ok(())
}
