use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use upwell_link::frame::{self, CHUNK_BYTES, FrameReader};
use upwell_link::{Key, tls::Tls, unix};
use upwell_node::{Config, Input, Output};
use upwell_protocol::session::Reply;
use upwell_protocol::watch::{Account, Query};
use upwell_protocol::wire::{Chunk, ClientFrame, Hello, NodeFrame};
use upwell_protocol::*;

use crate::event_loop::Core;
use crate::os::clock;
use crate::{Error, Listening, Options};

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const STORE_BYTES: u64 = 4 << 20;

struct Puppet {
    node: NodeId,
    inputs: Sender<Input>,
    outputs: Arc<Mutex<Vec<Output>>>,
}

impl Core for Puppet {
    fn handle(&mut self, _: Time, input: Input) {
        // These come whenever anything else on the machine writes, or takes its memory or its cores.
        if !matches!(input, Input::DiskSpace(_) | Input::RoomForRecoveries(_) | Input::Steal { .. }) {
            let _ = self.inputs.send(input);
        }
    }

    fn poll(&mut self, _: Time, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.outputs.lock().unwrap());
    }

    fn deadline(&self) -> Option<Time> {
        Some(clock::now() + Duration::from_millis(1))
    }

    fn view(&self) -> Option<&View> {
        None
    }

    fn status(&self) -> Status {
        Status {
            node: self.node,
            view: None,
            leader: None,
            ready: false,
            awaited: None,
            disk: None,
            counts: Counts::default(),
        }
    }

    fn account(&self, _: Time, _: &Query) -> Account {
        Account::default()
    }
}

pub fn options(dir: Option<&Path>, key: &Key) -> Options {
    Options {
        dir: dir.map(Path::to_owned),
        id: None,
        listen: "127.0.0.1:0".parse().unwrap(),
        advertise: None,
        machine: "here".into(),
        rack: None,
        labels: Default::default(),
        resources: Resources::cpus(1),
        timeouts: Default::default(),
        found: Some(ClusterConfig { durability: Durability::Disk, copies: 1, retention_s: 1, boot: None }),
        contacts: Vec::new(),
        join: None,
        key: key.clone(),
        key_file: None,
        store_bytes: STORE_BYTES,
        worker_command: vec!["cat".into()],
        die_with: None,
    }
}

/// A running node. It stops when this is dropped, because the process that it was told to die with does.
pub struct Rig {
    pub at: Listening,
    pub lives: Receiver<(Config, DiskImage)>,
    key: Key,
    inputs: Receiver<Input>,
    outputs: Arc<Mutex<Vec<Output>>>,
    owner: Child,
    thread: Option<JoinHandle<Result<(), Error>>>,
}

/// Waits for the next input that matches, and passes over the others.
macro_rules! hear {
    ($rig:expr, $pattern:pat $(if $guard:expr)?) => { hear!($rig, $pattern $(if $guard)? => ()) };
    ($rig:expr, $pattern:pat $(if $guard:expr)? => $result:expr) => {
        loop {
            match $rig.next_input() {
                $pattern $(if $guard)? => break $result,
                _ => {}
            }
        }
    };
}
pub(super) use hear;

impl Rig {
    pub fn new(dir: &Path, key: &Key) -> Self {
        Self::start(options(Some(dir), key))
    }

    pub fn embedded() -> Self {
        Self::start(options(None, &Key::generate()))
    }

    pub fn start(mut options: Options) -> Self {
        let owner = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        options.die_with = Some(owner.id());
        let (key, outputs) = (options.key.clone(), Arc::<Mutex<Vec<Output>>>::default());
        let ((listening, at), (born, lives), (heard, inputs)) = (mpsc::channel(), mpsc::channel(), mpsc::channel());
        let strings = outputs.clone();
        let puppet = move |config: Config, disk, _| {
            let node = config.info.peer.node;
            let _ = born.send((config, disk));
            Puppet { node, inputs: heard.clone(), outputs: strings.clone() }
        };
        let thread = thread::spawn(move || crate::drive(options, |at| listening.send(at).unwrap(), puppet));
        let Ok(at) = at.recv() else { panic!("the node did not start: {:?}", thread.join()) };
        Rig { at, lives, key, inputs, outputs, owner, thread: Some(thread) }
    }

    pub fn order(&self, outputs: impl IntoIterator<Item = Output>) {
        self.outputs.lock().unwrap().extend(outputs);
    }

    #[track_caller]
    pub fn next_input(&self) -> Input {
        self.inputs.recv_timeout(TIMEOUT).unwrap()
    }

    /// Waits for the node to stop by itself.
    pub fn outcome(mut self) -> Result<(), Error> {
        self.thread.take().unwrap().join().unwrap()
    }

    /// Returns what the next life finds.
    pub fn restart(&self) -> (Config, DiskImage) {
        self.lives.recv_timeout(TIMEOUT).unwrap();
        self.order([Output::Restart { reason: "a test asked".into() }]);
        self.lives.recv_timeout(TIMEOUT).unwrap()
    }

    pub fn local_driver(&self) -> Driver {
        let (socket, memory) = unix::dial(&self.at.socket, TIMEOUT).unwrap();
        self.arrive(Box::new(socket), Some(memory.into()))
    }

    pub fn remote_driver(&self) -> Driver {
        self.arrive(Box::new(Tls::new(&self.key).dial(self.at.address, TIMEOUT).unwrap()), None)
    }

    fn arrive(&self, mut stream: Box<dyn Stream>, memory: Option<File>) -> Driver {
        stream.write_all(&frame::encode(&Hello::Driver { resume: None })).unwrap();
        let session = hear!(self, Input::DriverArrived { session, .. } => session);
        Driver { session, stream, frames: FrameReader::default(), memory }
    }

    pub fn put(&self, driver: &mut Driver, number: u64, size_bytes: usize) {
        driver.write(blob(number), &pattern(number, size_bytes));
        hear!(self, Input::BlobStored(stored, _) if stored == blob(number));
    }

    pub fn get(&self, driver: &mut Driver, numbers: &[u64]) -> Vec<Vec<u8>> {
        self.order([values(driver.session, numbers)]);
        driver.read_values()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.owner.kill().unwrap();
        self.owner.wait().unwrap();
        if let Some(thread) = self.thread.take() {
            thread.join().unwrap().unwrap();
        }
    }
}

pub fn blob(position: u64) -> BlobId {
    TaskId { caller: CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, position }.blob()
}

pub fn pattern(seed: u64, size_bytes: usize) -> Vec<u8> {
    (0..size_bytes as u64).map(|i| (i % 251 + seed) as u8).collect()
}

pub fn values(session: SessionId, numbers: &[u64]) -> Output {
    let body = |number| {
        Body::Blob(Blob { id: blob(number), size_bytes: 0, digest: Digest::default(), rebuild_us: Default::default() })
    };
    let values =
        numbers.iter().map(|number| Value { body: body(*number), refs: Vec::new(), is_error: false }).collect();
    Output::Reply { session, reply: Reply::Values { number: 0, values } }
}

trait Stream: Read + Write {}
impl<T: Read + Write> Stream for T {}

pub struct Driver {
    pub session: SessionId,
    stream: Box<dyn Stream>,
    frames: FrameReader,
    pub memory: Option<File>,
}

impl Driver {
    pub fn send(&mut self, frame: ClientFrame) {
        self.stream.write_all(&frame::encode(&frame)).and_then(|()| self.stream.flush()).unwrap();
    }

    /// `None` at the end of the session.
    pub fn receive(&mut self) -> Option<NodeFrame> {
        match self.frames.read_frame(&mut self.stream) {
            Err(upwell_link::Error::Io(error)) if error.kind() != std::io::ErrorKind::TimedOut => None,
            frame => Some(frame.unwrap()),
        }
    }

    fn write(&mut self, blob: BlobId, bytes: &[u8]) {
        let size_bytes = bytes.len() as u64;
        self.send(ClientFrame::Allocate { blob, size_bytes });
        let Some(NodeFrame::Allocated { offset, .. }) = self.receive() else { panic!("expected an allocation") };
        if let Some(offset) = offset {
            self.memory.as_ref().unwrap().write_all_at(bytes, offset).unwrap();
            return self.send(ClientFrame::Written(blob));
        }
        for (offset, bytes) in (0..).step_by(CHUNK_BYTES).zip(bytes.chunks(CHUNK_BYTES)) {
            self.send(ClientFrame::Chunk(Chunk { blob, size_bytes, offset, bytes: bytes.to_vec().into() }));
        }
    }

    pub fn peek(&self, offset: u64, size_bytes: u64) -> Vec<u8> {
        let mut bytes = vec![0; size_bytes as usize];
        self.memory.as_ref().unwrap().read_exact_at(&mut bytes, offset).unwrap();
        bytes
    }

    /// Like a real client, it keeps every pin until the reply is whole.
    pub fn read_values(&mut self) -> Vec<Vec<u8>> {
        let (mut values, mut pins) = (Vec::<Vec<u8>>::new(), Vec::new());
        loop {
            match self.receive().unwrap() {
                NodeFrame::Lent { blob, offset, size_bytes } => {
                    pins.push((values.len(), blob, offset, size_bytes));
                    values.push(Vec::new());
                }
                NodeFrame::Chunk(chunk) if chunk.offset == 0 => values.push(chunk.bytes.into()),
                NodeFrame::Chunk(chunk) => values.last_mut().unwrap().extend(chunk.bytes),
                _ => break,
            }
        }
        for (index, blob, offset, size_bytes) in pins {
            values[index] = self.peek(offset, size_bytes);
            self.send(ClientFrame::Return(blob));
        }
        values
    }
}
