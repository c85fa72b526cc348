//! The three ways in which a session begins.

use std::time::{Duration, Instant};
use std::{sync::Arc, thread};

use upwell_link::Address;
use upwell_protocol::Variables;
use upwell_protocol::wire::Hello;
use upwell_session::Role;

use super::connection::Connection;
use super::discovery::{Discovery, READY_TIMEOUT, STATUS_TIMEOUT};
use crate::threads::alarm::Alarm;
use crate::threads::io_thread::Roaming;
use crate::worker::cancel_signal;
use crate::{Error, Host, local_status};

/// How often to ask after a node that has only just been started.
const STARTUP_TICK: Duration = Duration::from_millis(2);
/// A worker has no other node to try, so it outwaits a busy one.
const WORKER_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Dialled {
    pub role: Role,
    pub connection: Connection,
    pub roaming: Option<Roaming>,
    pub alarm: Arc<Alarm>,
}

pub fn driver(host: &impl Host, address: &Address, reconnect_timeout: Duration) -> Result<Dialled, Error> {
    let alarm = Arc::new(Alarm::new()?);
    if let Address::Local(socket) = address {
        let unreachable = |cause| Error::Unreachable { address: address.to_string(), cause };
        if !await_ready(host, socket, unreachable)? {
            return Err(Error::NotReady { address: address.to_string() });
        }
        let hello = Hello::Driver { resume: None };
        let connection = host.block(|| Connection::local(socket, &hello, None, &alarm)).map_err(unreachable)?;
        return Ok(Dialled { role: Role::BoundDriver, connection, roaming: None, alarm });
    }
    let (discovery, connection) = Discovery::join(host, address, &alarm)?;
    let saves = connection.welcome.saves;
    let roaming = saves.then_some(Roaming { discovery, caller: connection.welcome.caller, timeout: reconnect_timeout });
    let role = if saves { Role::RoamingDriver } else { Role::BoundDriver };
    Ok(Dialled { role, connection, roaming, alarm })
}

pub fn worker(socket: &str, variables: Variables) -> Result<Dialled, Error> {
    let alarm = Arc::new(Alarm::new()?);
    cancel_signal::listen();
    let connection = Connection::local(socket, &Hello::Worker(variables), Some(WORKER_TIMEOUT), &alarm)?;
    Ok(Dialled { role: Role::Worker, connection, roaming: None, alarm })
}

fn await_ready(
    host: &impl Host,
    socket: &str,
    unreachable: impl Fn(upwell_link::Error) -> Error,
) -> Result<bool, Error> {
    let start = Instant::now();
    while start.elapsed() < READY_TIMEOUT {
        match host.block(|| local_status(socket, STATUS_TIMEOUT)) {
            Ok(report) if report.status.ready => return Ok(true),
            Err(error) if error.is_mismatch() => return Err(error.into()),
            Err(error) if start.elapsed() >= STATUS_TIMEOUT => return Err(unreachable(error)),
            _ => host.block(|| thread::sleep(STARTUP_TICK)),
        }
        host.check_interrupt()?;
    }
    Ok(false)
}
