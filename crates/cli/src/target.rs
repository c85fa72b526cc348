//! The one rule by which every command and script finds its cluster: a flag, or else `UPWELL_ADDRESS`, or else the
//! cluster that was started on this machine without `--dir`. In a worker's child, `auto` is that worker's cluster.

use std::path::{Path, PathBuf};
use std::{env, fs, net::SocketAddr};

use clap::Args;
use serde::{Deserialize, Serialize};
use upwell_link::{Address, Key, NODE_ADDRESS_VARIABLE, NODE_KEY_FILE_VARIABLE};

use crate::args::Folder;
use crate::cluster::Cluster;
use crate::error::{At, Error};
use crate::machine;
use crate::process::{Process, State};
use crate::status::refuse_namesake;

pub const ADDRESS_VARIABLE: &str = "UPWELL_ADDRESS";
/// In the folder of a node that was started without `--dir`.
const LONE_NODE_FILE: &str = "running.json";

/// The cluster that a command is for.
#[derive(Args)]
pub struct Target {
    /// The folder of a cluster that `up` started
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The cluster's address [default: UPWELL_ADDRESS, or that of the one started on this machine without --dir]
    #[arg(long, conflicts_with = "dir")]
    address: Option<Address>,
    /// The cluster's key [default: the file that UPWELL_KEY_FILE names, or looked up in ~/.upwell/keys]
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    pub key_file: Option<PathBuf>,
}

pub enum Found {
    Folder(Box<Cluster>),
    Address(Address),
}

impl Found {
    pub fn address(&self) -> Address {
        match self {
            Found::Folder(cluster) => cluster.address(),
            Found::Address(address) => address.clone(),
        }
    }
}

impl Target {
    pub fn find(&self) -> Result<Found, Error> {
        let in_folder = |dir: &Path| {
            let cluster = Cluster::open(&std::path::absolute(dir).at(dir)?)?;
            if cluster.nodes().all(|node| node.is_down()) {
                refuse_namesake(&cluster)?;
            }
            Ok(Found::Folder(cluster.into()))
        };
        if let Some(dir) = &self.dir {
            return in_folder(dir);
        }
        let configured = match env::var(ADDRESS_VARIABLE).ok() {
            Some(text) if text == "auto" => env::var(NODE_ADDRESS_VARIABLE).ok(),
            // To `init`, that word means a private node.
            other => other.filter(|text| text != "local"),
        };
        match (self.address.clone(), configured.filter(|text| !text.is_empty())) {
            (Some(address), _) => Ok(Found::Address(address)),
            (None, Some(text)) => {
                // Its folder knows more: the nodes' processes, and their logs.
                let address = text.parse()?;
                let usual = Cluster::open(&Folder::usual()).ok().filter(|usual| usual.is_at(&address));
                Ok(usual.map_or(Found::Address(address), |usual| Found::Folder(usual.into())))
            }
            // One that is down can still say so.
            (None, None) => running_here().map_or_else(|| in_folder(&Folder::usual()), Ok),
        }
    }

    /// Some of its nodes, and its key.
    pub fn contacts(&self) -> Result<(Vec<SocketAddr>, Key), Error> {
        match self.find()? {
            Found::Folder(cluster) => Ok((cluster.address().resolve()?, cluster.key)),
            Found::Address(address) => Ok((address.resolve()?, self.key_for(&address)?)),
        }
    }

    pub fn key_for(&self, address: &Address) -> Result<Key, Error> {
        Ok(self.key_file_for(address).as_deref().map_or_else(|| address.key(), Key::load)?)
    }

    /// A node's own key does for its workers' children, even if the user has none installed.
    fn key_file_for(&self, address: &Address) -> Option<PathBuf> {
        let is_own_node = env::var(NODE_ADDRESS_VARIABLE).is_ok_and(|own| own == address.to_string());
        let nodes = env::var_os(NODE_KEY_FILE_VARIABLE).map(PathBuf::from).filter(|path| is_own_node && path.exists());
        self.key_file.clone().or(nodes)
    }

    /// A folder's own key does even if the user has none installed.
    pub fn named_key_file(&self) -> Option<PathBuf> {
        match self.find() {
            Ok(Found::Folder(cluster)) if self.dir.is_some() => Some(cluster.key_file()),
            Ok(Found::Address(address)) => self.key_file_for(&address),
            _ => self.key_file.clone(),
        }
    }

    pub fn is_named(&self) -> bool {
        self.address.is_some() || self.dir.is_some()
    }
}

#[derive(Serialize, Deserialize)]
struct LoneNode {
    process: Option<Process>,
    address: String,
}

/// Lets commands on this machine find this process's cluster, for as long as it runs.
pub fn advertise(dir: &Path, address: &Address) -> Result<(), Error> {
    let node = LoneNode { process: Process::find(std::process::id()), address: address.to_string() };
    let path = dir.join(LONE_NODE_FILE);
    fs::write(&path, serde_json::json!(node).to_string()).at(&path)
}

/// The cluster of a plain `upwell up`, or else of a plain `upwell node`, if any of its nodes is running here.
pub fn running_here() -> Option<Found> {
    let is_running = |process: Option<Process>| process.is_some_and(|process| process.state() != State::Gone);
    let usual = Cluster::open(&Folder::usual()).ok();
    if let Some(cluster) = usual.filter(|cluster| cluster.nodes().any(|node| is_running(node.process()))) {
        return Some(Found::Folder(cluster.into()));
    }
    let folders = fs::read_dir(machine::home().join("nodes")).into_iter().flatten().flatten();
    let nodes = folders.filter_map(|it| serde_json::from_slice(&fs::read(it.path().join(LONE_NODE_FILE)).ok()?).ok());
    let addresses = nodes.filter_map(|LoneNode { process, address }| is_running(process).then_some(address));
    addresses.min()?.parse().ok().map(Found::Address)
}
