//! What a node is started with, and how it can fail.

use std::{collections::BTreeMap, ffi::OsString, io, net::SocketAddr, path::PathBuf};

use upwell_link::{Address, Key, NODE_ADDRESS_VARIABLE, NODE_KEY_FILE_VARIABLE};
use upwell_protocol::codec::{FIRST_FORMAT_VERSION, FORMAT_VERSION};
use upwell_protocol::{ClusterConfig, NodeId, Peer, Resources, Timeouts};

pub struct Options {
    /// `None` for an embedded node, which keeps nothing, spills to the temporary folder and has no TCP port.
    pub dir: Option<PathBuf>,
    /// Otherwise it is the one that `dir` remembers, or a random one that `dir` will remember.
    pub id: Option<NodeId>,
    /// Port 0 means any. An embedded node ignores it.
    pub listen: SocketAddr,
    /// Where other machines reach this node, if that is not where it listens. Port 0 means the one listened on.
    pub advertise: Option<SocketAddr>,
    pub machine: String,
    pub rack: Option<String>,
    pub resources: Resources,
    pub labels: BTreeMap<String, String>,
    /// Founds a cluster with this cluster config, unless `dir` shows that the node already belongs to one.
    pub found: Option<ClusterConfig>,
    /// Any nodes of the cluster to join.
    pub contacts: Vec<SocketAddr>,
    /// Where those were looked up.
    pub join: Option<Address>,
    pub key: Key,
    /// Where the commands that its workers run can find that.
    pub key_file: Option<PathBuf>,
    pub timeouts: Timeouts,
    /// The size of the shared memory. Only the part in use costs anything.
    pub store_bytes: u64,
    /// The program and arguments of the fork server from which workers are forked.
    pub worker_command: Vec<OsString>,
    /// The node ends when this process does.
    pub die_with: Option<u32>,
}

impl Options {
    /// By which its workers, and the programs that those start, find this node.
    pub(crate) fn worker_variables(&self, listening: &Listening) -> Vec<(&'static str, OsString)> {
        let address = self.key_file.as_ref().map(|_| Address::new([listening.address], &self.key).to_string());
        vec![
            ("UPWELL_SOCKET", listening.socket.clone().into()),
            (NODE_ADDRESS_VARIABLE, address.unwrap_or_default().into()),
            (NODE_KEY_FILE_VARIABLE, self.key_file.clone().unwrap_or_default().into()),
        ]
    }

    /// The labels that were given, and those that every node has.
    pub(crate) fn labels_of(&self, me: Peer) -> BTreeMap<String, String> {
        let own = [("ray.io/node-id", me.node.to_string()), ("upwell/ip", me.address.ip().to_string())];
        let own = own.into_iter().chain(self.found.map(|_| ("upwell/founder", "true".to_owned())));
        let no_net = upwell_interpose::obstacle().map(|why| (upwell_protocol::NO_INTERCEPTION_LABEL, why.to_owned()));
        let abandoned = self.dir.as_deref().and_then(crate::disk::describe_abandoned);
        let own = own.into_iter().chain(no_net).chain(abandoned.map(|text| (upwell_protocol::ABANDONED_LABEL, text)));
        self.labels.clone().into_iter().chain(own.map(|(key, value)| (key.to_owned(), value))).collect()
    }
}

/// Where a node that has just started can be reached.
#[derive(Clone, Debug)]
pub struct Listening {
    pub node: NodeId,
    /// The advertised address. Nothing listens there if the node is embedded.
    pub address: SocketAddr,
    pub socket: String,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("another node is running in {0}; stop it, or give this one a folder of its own")]
    FolderInUse(PathBuf),
    #[error("{dir} holds other files, such as {file}; give a new node a new or empty folder")]
    OtherFiles { dir: PathBuf, file: PathBuf },
    #[error(
        "{dir} has the data of the cluster {found}, not of {wanted}; use that one's key, or give this node another folder"
    )]
    OtherCluster { dir: PathBuf, found: String, wanted: upwell_link::Fingerprint },
    #[error(
        "{dir} holds code for Python {found}, and this is Python {wanted}; run it with Python {found}, or start a new \
         cluster in an empty folder"
    )]
    OtherPython { dir: PathBuf, found: String, wanted: String },
    #[error("{dir} belongs to node {found}, not to node {wanted}; give each node a folder of its own")]
    WrongFolder { dir: PathBuf, found: NodeId, wanted: NodeId },
    #[error(
        "{dir} was written by another version of Upwell, in format {found}, and this one reads formats \
         {FIRST_FORMAT_VERSION} to {FORMAT_VERSION}; nothing in it has been changed, so install that version or a later one"
    )]
    OtherFormat { dir: PathBuf, found: u32 },
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("other nodes cannot reach {0}; listen on one of this machine's own addresses, or advertise one")]
    Unreachable(SocketAddr),
    #[error("the disk failed at {path}: {source}; the node stops rather than vouch for data that it may not have")]
    Disk { path: PathBuf, source: io::Error },
    #[error("cannot use the folder {dir}: {source}")]
    Refused { dir: PathBuf, source: io::Error },
    #[error("{variable} must be {choices}")]
    Setting { variable: &'static str, choices: &'static str },
    #[error("the operating system refused the node something that it needs: {0}")]
    System(#[from] io::Error),
}
