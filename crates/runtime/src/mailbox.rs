//! How things reach the event loop: from other threads as [`Event`]s, and from there to the node as [`News`].

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::{io, net::SocketAddr, os::unix::net::UnixStream};

use mio::{Registry, Token, Waker};
use upwell_node::Input;
use upwell_protocol::debug::{Finding, Inquiry};
use upwell_protocol::{BlobId, Message, Peer, SessionId, Volume, watch::Query, wire::Hello};

use crate::Error;
use crate::blobs::{BlobFile, Buffer, Content};
use crate::net::{Connection, Returned};

pub enum Event {
    News(News),
    Failed(Error),
    Met(Meeting),
    Send {
        to: SocketAddr,
        message: Message,
    },
    /// A client on this machine, of this user.
    Local(UnixStream),
    Returned(Returned),
    /// A volume's thread has finished its batch, which had this sync.
    Written {
        volume: Volume,
        ticket: Option<u64>,
    },
    /// Room that a session was waiting for, if any could be made.
    Room {
        session: SessionId,
        blob: BlobId,
        buffer: Option<Buffer>,
    },
    /// The blob that a session's replies were waiting for, unless it is damaged.
    Loaded {
        session: SessionId,
        buffer: Option<Arc<Buffer>>,
    },
    ForkServerEnded(String),
}

/// What came of a TCP connection's handshake.
pub enum Meeting {
    /// `dialed` is the address that this node asked for, if it was the one to connect.
    Peer {
        connection: Connection,
        peer: Peer,
        dialed: Option<SocketAddr>,
    },
    Missed {
        address: SocketAddr,
        error: upwell_link::Error,
    },
    Client {
        connection: Connection,
        hello: Hello,
    },
    Blobs(Connection),
}

/// Something to tell the node. What concerns a blob takes effect only as the node is told, so that the two always
/// agree on which blobs there are.
pub enum News {
    Input(Input),
    Stored(BlobId, Arc<Content>),
    Replicated(BlobId, Arc<Content>),
    Persisted(BlobId, Arc<Content>, BlobFile),
    Damaged(Arc<Content>),
    /// A blob's file failed its check. Its bytes may still be in memory.
    Rotten(BlobId),
    /// The node named a blob that is not here.
    Missing(BlobId),
    StatusWanted {
        session: SessionId,
        view_after: u64,
    },
    Watched {
        session: SessionId,
        query: Box<Query>,
    },
    Inquired {
        session: SessionId,
        inquiry: Box<Inquiry>,
    },
    Found {
        session: SessionId,
        finding: Finding,
    },
}

/// The news that the node has yet to hear.
#[derive(Default)]
pub struct Inbox(VecDeque<News>);

impl Inbox {
    pub fn push(&mut self, news: impl Into<News>) {
        self.0.push_back(news.into());
    }

    pub fn pop(&mut self) -> Option<News> {
        self.0.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn forget(&mut self, closed: SessionId) {
        self.0.retain(|news| match news {
            News::Input(
                Input::Request { session, .. } | Input::Closed { session, .. } | Input::WorkerDied { session, .. },
            ) => *session != closed,
            _ => true,
        });
    }
}

impl From<Input> for News {
    fn from(input: Input) -> Self {
        News::Input(input)
    }
}

/// Sends to a thread that waits in `epoll`, and wakes it. Once that thread is gone, what is posted is dropped.
pub struct Mailbox<T = Event> {
    sender: mpsc::Sender<T>,
    waker: Arc<Waker>,
}

impl<T> Mailbox<T> {
    pub fn new(registry: &Registry, token: Token) -> io::Result<(Self, mpsc::Receiver<T>)> {
        let (sender, receiver) = mpsc::channel();
        Ok((Mailbox { sender, waker: Arc::new(Waker::new(registry, token)?) }, receiver))
    }

    pub fn post(&self, item: T) {
        if self.sender.send(item).is_ok() {
            self.waker.wake().expect("an eventfd takes every write");
        }
    }
}

impl Mailbox {
    pub fn tell(&self, news: impl Into<News>) {
        self.post(Event::News(news.into()));
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Mailbox { sender: self.sender.clone(), waker: self.waker.clone() }
    }
}
