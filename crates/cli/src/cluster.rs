//! A cluster on this machine, as its folder describes it.
//!
//! ```text
//! cluster.json       how it was configured
//! cluster.key        its secret
//! node-K/            node K's disk, which may be lost
//! run/node-K.json    the process that was last started as node K
//! run/node-K.log     what it printed, and before that run/node-K.log.1
//! ```

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use upwell_link::{Address, Key, private};
use upwell_protocol::NodeId;

use crate::args::{Durability, Timeouts};
use crate::error::{At, Error};
use crate::machine::Share;
use crate::process::{self, Process};
use crate::python::Python;

const SETTINGS_FILE: &str = "cluster.json";
const KEY_FILE: &str = "cluster.key";
const RUN_FOLDER: &str = "run";
/// Any one living node of an address is enough, so a large cluster's need not list them all.
const MAX_ADDRESS_ENDPOINTS: usize = 8;
const LOG_TAIL_LINES: usize = 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct Settings {
    /// Node K listens on the Kth.
    pub endpoints: Vec<SocketAddr>,
    pub share: Share,
    pub durability: Durability,
    pub copies: u8,
    pub retention_s: u32,
    #[serde(default)]
    pub timeouts: Timeouts,
    /// False until node 1 has founded it. No other node is started before.
    pub founded: bool,
}

pub struct Cluster {
    pub dir: PathBuf,
    pub settings: Settings,
    pub key: Key,
}

/// Keeps other commands from changing the same cluster meanwhile.
pub struct FolderLock {
    _folder: File,
}

impl FolderLock {
    pub fn take(dir: &Path) -> Result<Self, Error> {
        // It may yet turn out to hold other files, and is then left as it was.
        private::check(dir).and_then(|()| DirBuilder::new().recursive(true).mode(0o700).create(dir)).at(dir)?;
        let folder = File::open(dir).at(dir)?;
        folder.lock().at(dir)?;
        Ok(FolderLock { _folder: folder })
    }
}

impl Cluster {
    pub fn create(dir: &Path, settings: Settings) -> Result<Self, Error> {
        if !is_empty(dir) {
            return Err(Error::FolderNotEmpty(dir.to_owned()));
        }
        // The folder may be older than the cluster.
        private::open_folder(dir).at(dir)?;
        let cluster = Cluster { dir: dir.to_owned(), settings, key: Key::generate() };
        cluster.key.save(&dir.join(KEY_FILE))?;
        cluster.save()?;
        Ok(cluster)
    }

    pub fn load(dir: &Path) -> Result<Option<Self>, Error> {
        private::check(dir).at(dir)?;
        let path = dir.join(SETTINGS_FILE);
        let Some(text) = unless_missing(fs::read(&path)).at(&path)? else { return Ok(None) };
        let settings = serde_json::from_slice(&text).at(&path)?;
        Ok(Some(Cluster { dir: dir.to_owned(), settings, key: Key::load(&dir.join(KEY_FILE))? }))
    }

    pub fn open(dir: &Path) -> Result<Self, Error> {
        Self::load(dir)?.ok_or_else(|| Error::NoCluster(dir.to_owned()))
    }

    pub fn save(&self) -> Result<(), Error> {
        let path = self.dir.join(SETTINGS_FILE);
        let draft = path.with_extension("new");
        let write = || {
            private::write(&draft, &serde_json::to_vec_pretty(&self.settings)?)?;
            File::open(&draft)?.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(&self.dir)?.sync_all()
        };
        write().at(&path)
    }

    pub fn address(&self) -> Address {
        Address::new(self.settings.endpoints.iter().copied().take(MAX_ADDRESS_ENDPOINTS), &self.key)
    }

    /// Whether that is its address, or that of one of its nodes.
    pub fn is_at(&self, address: &Address) -> bool {
        *address == self.address() || self.nodes().any(|node| *address == Address::new([node.endpoint], &self.key))
    }

    pub fn nodes(&self) -> impl Iterator<Item = LocalNode<'_>> {
        (1..).zip(&self.settings.endpoints).map(|(id, &endpoint)| LocalNode { cluster: self, id: NodeId(id), endpoint })
    }

    pub fn check_format(&self) -> Result<(), Error> {
        Ok(self.nodes().try_for_each(|node| upwell_runtime::check_format(&node.dir()))?)
    }

    /// Ends every node, and takes back the one thing that `up` put outside the folder.
    pub fn stop(&self) -> Result<(), Error> {
        process::end(&self.nodes().filter_map(|node| node.process()).collect::<Vec<_>>())?;
        // A copy of a cluster's folder has the same key, and the original may be running.
        if self.nodes().any(|node| TcpStream::connect_timeout(&node.endpoint, CONNECT_TIMEOUT).is_ok()) {
            return Ok(());
        }
        upwell_runtime::remove_watermarks(self.key.fingerprint());
        let installed = self.key.fingerprint().path();
        unless_missing(fs::remove_file(&installed)).at(&installed).map(drop)
    }

    pub fn key_file(&self) -> PathBuf {
        self.dir.join(KEY_FILE)
    }

    /// A node that was told to found a cluster which has data elsewhere would make a second one under the same key.
    pub fn needs_founding(&self) -> bool {
        !self.settings.founded && !self.nodes().skip(1).any(|node| node.has_data())
    }

    /// Removes all that [`Cluster::create`] and its nodes wrote. Only for one that this process has just made.
    pub fn discard(self) -> Result<(), Error> {
        self.stop()?;
        for folder in self.nodes().map(|node| node.dir()).chain([self.dir.join(RUN_FOLDER)]) {
            unless_missing(fs::remove_dir_all(&folder)).at(&folder)?;
        }
        [SETTINGS_FILE, KEY_FILE].iter().try_for_each(|name| fs::remove_file(self.dir.join(name)).at(&self.dir))
    }
}

#[derive(Serialize, Deserialize)]
struct Started {
    #[serde(flatten)]
    process: Process,
    /// The device and inode of the folder that this was written in. A copy of it has started nothing.
    folder: Option<(u64, u64)>,
}

#[derive(Clone, Copy)]
pub struct LocalNode<'a> {
    cluster: &'a Cluster,
    pub id: NodeId,
    pub endpoint: SocketAddr,
}

impl LocalNode<'_> {
    /// Also its machine label, since each node stands for a machine.
    pub fn name(&self) -> String {
        format!("node-{}", self.id.0)
    }

    pub fn dir(&self) -> PathBuf {
        self.cluster.dir.join(self.name())
    }

    pub fn has_data(&self) -> bool {
        !is_empty(&self.dir())
    }

    pub fn has_saved(&self) -> bool {
        !is_empty(&self.dir().join(upwell_runtime::LOG_FOLDER))
    }

    pub fn log(&self) -> PathBuf {
        self.run_file("log")
    }

    pub fn log_tail(&self) -> String {
        let log = fs::read(self.log()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }

    /// The process that was last started, which may be long gone.
    pub fn process(&self) -> Option<Process> {
        let Started { process, folder } = serde_json::from_slice(&fs::read(self.run_file("json")).ok()?).ok()?;
        (folder.is_none() || folder == self.folder_identity()).then_some(process)
    }

    pub fn is_down(&self) -> bool {
        self.process().is_none_or(|process| process.state() == process::State::Gone)
    }

    /// A node locks its folder before it listens.
    pub fn is_folder_in_use(&self) -> bool {
        File::open(self.dir()).is_ok_and(|folder| folder.try_lock_shared().is_err())
    }

    fn folder_identity(&self) -> Option<(u64, u64)> {
        fs::metadata(self.cluster.dir.join(RUN_FOLDER)).ok().map(|folder| (folder.dev(), folder.ino()))
    }

    pub fn start(&self, python: &Python) -> Result<Child, Error> {
        let run = self.cluster.dir.join(RUN_FOLDER);
        private::open_folder(&run).at(&run)?;
        let log = OpenOptions::new().create(true).append(true).open(self.log()).at(&self.log())?;
        let mut child = process::spawn_detached(&mut self.command(python), log).at(&python.executable)?;
        let (path, draft) = (self.run_file("json"), self.run_file("new"));
        let started = Process::find(child.id()).map(|process| Started { process, folder: self.folder_identity() });
        let note = || fs::write(&draft, serde_json::to_vec(&started)?);
        if let Err(error) = note().and_then(|()| fs::rename(&draft, &path)).at(&path) {
            // `down` could never find it.
            let _ = child.kill().and_then(|()| child.wait());
            return Err(error);
        }
        Ok(child)
    }

    fn command(&self, python: &Python) -> Command {
        let Settings { share, durability, copies, retention_s, timeouts, .. } = &self.cluster.settings;
        let mut command = python.command("upwell");
        command.args(["node", "--dir"]).arg(self.dir());
        command.arg("--log").arg(self.log());
        command.arg("--key-file").arg(self.cluster.key_file()).args([
            format!("--join={}", self.cluster.address()),
            format!("--id={}", self.id),
            format!("--listen={}", self.endpoint),
            format!("--machine={}", self.name()),
            format!("--cpus={}", share.cpus),
            format!("--gpus={}", share.gpus),
            format!("--resources={}", serde_json::json!(share.resources)),
            format!("--store-bytes={}", share.store_bytes),
        ]);
        command.args(timeouts.failure_timeout_s.map(|seconds| format!("--failure-timeout-s={seconds}")));
        command.args(timeouts.longest_timeout_s.map(|seconds| format!("--longest-timeout-s={seconds}")));
        if self.id == NodeId(1) && self.cluster.needs_founding() {
            let durability = durability.to_possible_value().expect("no durability is hidden");
            command.args(["--found", "--durability", durability.get_name()]);
            command.args([format!("--copies={copies}"), format!("--retention-s={retention_s}")]);
        }
        command
    }

    fn run_file(&self, extension: &str) -> PathBuf {
        self.cluster.dir.join(RUN_FOLDER).join(self.name()).with_extension(extension)
    }
}

fn is_empty(dir: &Path) -> bool {
    !fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_some())
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
