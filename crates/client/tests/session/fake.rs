//! A node that answers for its status by itself, and leaves its sessions to the test.

#![allow(clippy::disallowed_types, reason = "no hook comes here")]

use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::{fd::AsFd, unix::fs::FileExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, mpsc};
use std::{env, thread, time::Duration};

use upwell_client::{Outgoing, Plain, Ref, Session, Template};
use upwell_link::frame::{self, FrameReader};
use upwell_link::{Address, KEY_FILE_VARIABLE, Key, rustls::StreamOwned, tls::Tls, unix};
use upwell_protocol::session::{Op, Reply, Request};
use upwell_protocol::wire::{ClientFrame, Hello, NodeFrame};
use upwell_protocol::*;

/// Only a test that has already failed waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const CALLER: CallerId = CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 };

static KEY: LazyLock<Key> = LazyLock::new(|| {
    // SAFETY: these tests reach the environment only through `std`, which locks it.
    unsafe {
        env::set_var("UPWELL_HOME", env!("CARGO_TARGET_TMPDIR"));
        env::remove_var(KEY_FILE_VARIABLE);
    }
    let key = Key::generate();
    key.install().unwrap();
    key
});

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    SameMachine,
    Elsewhere,
}

pub struct Node {
    pub peer: Peer,
    pub socket: String,
    pub memory: Arc<File>,
    /// `None` while the node pretends to be dead.
    view: Arc<Mutex<Option<View>>>,
    /// It hangs up on its next caller.
    pub is_restarting: Arc<AtomicBool>,
    arrivals: Mutex<mpsc::Receiver<(Hello, Wire)>>,
}

impl Node {
    pub fn start(id: u32, place: Place) -> Self {
        let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
        let peer = Peer { node: NodeId(id), incarnation: Incarnation(1), address: tcp.local_addr().unwrap() };
        let memory = Arc::new(tempfile::tempfile().unwrap());
        memory.set_len(1 << 30).unwrap();
        let (arrived, arrivals) = mpsc::channel();
        let arrivals = Mutex::new(arrivals);
        let (socket, view, is_restarting) = (unix::fresh_name(), Arc::default(), Arc::default());
        let node = Node { peer, socket, memory: memory.clone(), view, is_restarting, arrivals };

        let (view, socket) = (node.view.clone(), node.socket.clone());
        let admit = move |stream: Box<dyn Stream>| {
            let mut wire = Wire { stream, reader: FrameReader::default() };
            let view = view.lock().unwrap().clone()?;
            match wire.reader.read_frame(&mut wire.stream).ok()? {
                Hello::Status { view_after } => {
                    let (view, counts) = (Some(view).filter(|view| view.version > view_after), Counts::default());
                    let status = Box::new(Status {
                        node: peer.node,
                        view,
                        leader: None,
                        ready: true,
                        awaited: None,
                        disk: None,
                        counts,
                    });
                    wire.stream.write_all(&frame::encode(&NodeFrame::Status { status, socket: socket.clone() })).ok()
                }
                hello => arrived.send((hello, wire)).ok(),
            }
        };
        if place == Place::SameMachine {
            let (listener, admit) = (unix::listen(&node.socket).unwrap(), admit.clone());
            thread::spawn(move || {
                for stream in listener.incoming().flatten() {
                    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
                    unix::admit(&stream, memory.as_fd()).unwrap();
                    admit(Box::new(stream));
                }
            });
        }
        let (tls, is_restarting) = (Tls::new(&KEY), node.is_restarting.clone());
        thread::spawn(move || {
            for stream in tcp.incoming().flatten().filter(|_| !is_restarting.swap(false, Relaxed)) {
                stream.set_read_timeout(Some(TIMEOUT)).unwrap();
                admit(Box::new(StreamOwned::new(tls.accept(), stream)));
            }
        });
        node
    }

    pub fn alone(place: Place, durability: Durability) -> Self {
        let node = Node::start(1, place);
        let mut view = view(1, &[&node], &node);
        view.cluster_config.durability = durability;
        node.show(Some(view));
        node
    }

    pub fn show(&self, view: Option<View>) {
        *self.view.lock().unwrap() = view;
    }

    pub fn accept(&self) -> (Hello, Wire) {
        self.arrivals.lock().unwrap().recv_timeout(TIMEOUT).unwrap()
    }

    pub fn welcome(&self, applied: u64) -> Wire {
        let (_, mut wire) = self.accept();
        let saves =
            self.view.lock().unwrap().as_ref().is_none_or(|view| view.cluster_config.durability != Durability::None);
        wire.reply(Reply::Welcome { caller: CALLER, node: self.peer.node, applied, saves, boot: None });
        wire
    }

    /// Opens a session, which this node must be the one to receive.
    pub fn attach(&self, open: impl FnOnce() -> Session + Send) -> (Session, Wire) {
        together(open, || self.welcome(0))
    }

    pub fn driver(&self) -> (Session, Wire) {
        self.attach(|| Session::driver(&Plain, &address(&[self.peer.address]), TIMEOUT).unwrap())
    }

    /// Plays the node's part in writing a blob to shared memory, and returns its bytes.
    pub fn take_blob(&self, wire: &mut Wire, offset: u64) -> Vec<u8> {
        let ClientFrame::Allocate { blob, size_bytes } = wire.frame() else { panic!("expected an allocation") };
        wire.send(NodeFrame::Allocated { blob, offset: Some(offset) });
        assert!(matches!(wire.frame(), ClientFrame::Written(written) if written == blob));
        let mut bytes = vec![0; size_bytes as usize];
        self.memory.read_exact_at(&mut bytes, offset).unwrap();
        bytes
    }
}

pub struct Wire {
    stream: Box<dyn Stream>,
    reader: FrameReader,
}

impl Wire {
    pub fn send(&mut self, frame: NodeFrame) {
        self.stream.write_all(&frame::encode(&frame)).unwrap();
    }

    pub fn reply(&mut self, reply: Reply) {
        self.send(NodeFrame::Reply(reply));
    }

    /// Skips flushes, which a driver may send at any time.
    fn read(&mut self) -> ClientFrame {
        match self.reader.read_frame(&mut self.stream).unwrap() {
            ClientFrame::FollowContacts => self.read(),
            frame => frame,
        }
    }

    pub fn frame(&mut self) -> ClientFrame {
        let is_flush = |frame: &ClientFrame| matches!(frame, ClientFrame::Request(Request { op: Op::Flush, .. }));
        std::iter::repeat_with(|| self.read()).find(|it| !is_flush(it)).unwrap()
    }

    pub fn has_ended(&mut self) -> bool {
        matches!(self.stream.read(&mut [0]), Ok(0))
    }

    pub fn request_or_flush(&mut self) -> Request {
        match self.read() {
            ClientFrame::Request(request) => request,
            frame => panic!("expected a request, not {frame:?}"),
        }
    }

    pub fn request(&mut self) -> Request {
        std::iter::repeat_with(|| self.request_or_flush())
            .find(|request| !matches!(request.op, Op::Flush | Op::Begin))
            .unwrap()
    }

    pub fn save_next(&mut self) -> Request {
        let request = self.request();
        assert!(request.confirm);
        self.reply(Reply::Saved(request.number));
        request
    }

    pub fn take_chunks(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        loop {
            let ClientFrame::Chunk(chunk) = self.frame() else { panic!("expected a chunk") };
            assert_eq!(chunk.offset, bytes.len() as u64);
            bytes.extend_from_slice(&chunk.bytes);
            if bytes.len() as u64 == chunk.size_bytes {
                return bytes;
            }
        }
    }
}

pub fn view(version: u64, members: &[&Node], primary: &Node) -> View {
    let member = |peer: Peer| {
        let info = NodeInfo {
            peer,
            machine: String::new(),
            rack: None,
            labels: Default::default(),
            resources: Resources::default(),
        };
        (
            peer.node,
            Arc::new(Member { info, seniority: 0, alive: true, duty: Default::default(), health: Default::default() }),
        )
    };
    View {
        version,
        cluster_config: ClusterConfig { durability: Durability::Disk, copies: 3, retention_s: 60, boot: None },
        registry: CALLER.shard,
        members: members.iter().map(|node| member(node.peer)).collect(),
        shards: vec![(CALLER.shard, Arc::new(ShardConfig { primary: Some(primary.peer), ..Default::default() }))]
            .into(),
        voters: Vec::new(),
        schedulers: Vec::new(),
    }
}

pub fn address(endpoints: &[std::net::SocketAddr]) -> Address {
    Address::new(endpoints.iter().copied(), &KEY)
}

/// Runs the client's part on another thread, and the node's on this one.
pub fn together<C: Send, N>(client: impl FnOnce() -> C + Send, node: impl FnOnce() -> N) -> (C, N) {
    thread::scope(|scope| {
        let client = scope.spawn(client);
        // A failing script would otherwise leave the client, and so the test, waiting for ever.
        let played = std::panic::catch_unwind(std::panic::AssertUnwindSafe(node));
        let played = played.unwrap_or_else(|panic| {
            _ = writeln!(std::io::stderr(), "{:?} failed: {:?}", thread::current().name(), panic.downcast::<String>());
            std::process::exit(101)
        });
        (client.join().unwrap(), played)
    })
}

/// An object that some other process made.
pub fn object(position: u64) -> ObjectId {
    TaskId { caller: CallerId { serial: 99, ..CALLER }, position }.result(0)
}

pub fn plain(stream: &[u8]) -> Value {
    Value::inline([&[0], stream].concat())
}

pub fn blob(id: BlobId, bytes: &[u8]) -> Value {
    let blob = Blob { id, size_bytes: bytes.len() as u64, digest: Digest::default(), rebuild_us: 0 };
    Value { body: Body::Blob(blob), refs: Vec::new(), is_error: false }
}

pub fn call(session: &Session, args: &[u8]) -> Result<Ref, upwell_client::Error> {
    let template = Template::call("method".into(), session.adopt(object(0).task.actor().object()), 1, false);
    Ok(session.submit(&Plain, &template, &Outgoing::plain(args), &[])?.remove(0))
}

pub fn get(session: &Session, object: ObjectId) -> upwell_client::Incoming {
    session.get(&Plain, &[object], None).unwrap().unwrap().remove(0).unwrap()
}
