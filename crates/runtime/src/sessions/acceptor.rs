//! Any user can connect to the node's Unix socket. So strangers are turned away on a thread of their own, and cost the
//! node's loop nothing.

use std::io::{self, Write};
use std::os::unix::net::UnixListener;
use std::{thread, time::Duration};

use rustix::event::{PollFd, PollFlags, poll};
use upwell_link::unix;

use crate::log::Throttle;
use crate::mailbox::{Event, Mailbox};
use crate::os::threads::{self, Joined, Priority};

const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub struct Acceptor {
    rope: io::PipeWriter,
    _thread: Joined,
}

impl Acceptor {
    pub fn start(listener: UnixListener, mailbox: Mailbox) -> io::Result<Self> {
        let (bell, rope) = io::pipe()?;
        let thread = threads::spawn("accept", Priority::Normal, move || accept(&listener, &bell, &mailbox))?;
        Ok(Acceptor { rope, _thread: thread.into() })
    }
}

impl Drop for Acceptor {
    fn drop(&mut self) {
        _ = self.rope.write_all(&[0]);
    }
}

fn accept(listener: &UnixListener, bell: &io::PipeReader, mailbox: &Mailbox) {
    let mut complaints = Throttle::default();
    loop {
        let mut watched = [PollFd::new(bell, PollFlags::IN), PollFd::new(listener, PollFlags::IN)];
        if poll(&mut watched, None).is_ok() && !watched[0].revents().is_empty() {
            return;
        }
        match listener.accept() {
            Ok((socket, _)) => match unix::check_user(&socket) {
                Ok(_) => mailbox.post(Event::Local(socket)),
                Err(error) => complaints.log(format_args!("a local client was turned away: {error}")),
            },
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => {
                complaints.log(format_args!("cannot accept a local client: {error}"));
                thread::sleep(ACCEPT_PAUSE);
            }
        }
    }
}
