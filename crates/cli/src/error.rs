use std::path::{Path, PathBuf};
use std::{io, net::SocketAddr};

use upwell_protocol::NodeId;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no cluster in {0}; `upwell up` starts one, and --dir, --address or UPWELL_ADDRESS names another")]
    NoCluster(PathBuf),
    #[error("{0} holds other files; give a new cluster a new or empty folder")]
    FolderNotEmpty(PathBuf),
    #[error("the cluster in {dir} was created with another --{flag}; leave the flag out to restart it as it was")]
    Reconfigured { dir: PathBuf, flag: &'static str },
    #[error("every node's folder in {0} is empty, so nothing is left to restart; delete it to start a new cluster")]
    NothingLeft(PathBuf),
    #[error(
        "{endpoint} is taken by a node of another copy of the cluster in {dir}; end that with `upwell down` first, or \
         give this copy other ports in its cluster.json"
    )]
    Namesake { dir: PathBuf, endpoint: SocketAddr },
    #[error("--durability, --copies and --retention-s are chosen by the node that founds a cluster, not with --join")]
    ClusterConfigWhenJoining,
    #[error("the cluster runs Python {theirs}, and this is Python {ours}; every machine needs the same minor version")]
    OtherPython { theirs: String, ours: String },
    #[error(
        "no worker could run here, since `pidfd_open` fails: {0}. It needs Linux 5.3, and a sandbox that allows it"
    )]
    NoPidfds(io::Error),
    #[error("{host} has no IPv4 address on the network {network}. It has {had}")]
    NoSuchNetwork { network: String, host: String, had: String },
    #[error("this machine has too few free ports for {0} more nodes")]
    NoPorts(usize),
    #[error("node {number} exited while starting. The end of its log:\n{log}")]
    NodeExited { number: u32, log: String },
    #[error("the cluster was not ready after {waited_s} s: {reason}")]
    NotReady { waited_s: u64, reason: crate::readiness::Unready },
    #[error("process {0} is still there after being killed; it may be stuck on a failing disk")]
    Unkillable(u32),
    #[error("no node of the cluster answers with a view of it; `upwell status` shows what is down")]
    NoView,
    #[error(
        "the cluster cannot go on without node {0}, since fewer than half of its voters are there. Start the others, or \
         start a node with an empty folder and `--id {0}` in its place"
    )]
    TooFewVoters(NodeId),
    #[error("no node that answers doubts its disks, so there is nothing to resume; `upwell status` shows what is down")]
    NoDoubt,
    #[error("that would not end the wait. {0}")]
    StillWaiting(upwell_protocol::Awaited),
    #[error("the cluster has no living node {0}; `upwell status` lists its nodes")]
    NoSuchNode(NodeId),
    #[error("too few other machines are left to take over from node {0}; add one first, or end it with SIGTERM")]
    NoSuccessor(NodeId),
    #[error(
        "node {0} has work whose shared memory could not move with it: {1}. Have that closed first, or end the node \
         with SIGTERM, after which its use raises"
    )]
    SharesMemory(NodeId, String),
    #[error(
        "node {0} ended, or was taken for dead, before it had handed everything over; its log says why. The cluster \
         treats that as a crash. If it comes back, drain it again"
    )]
    DrainCutShort(NodeId),
    #[error("node {0} has no shard that is waiting for its copies; `upwell status` shows those that are")]
    NotWaiting(NodeId),
    #[error(
        "the shard of node {shard} is not given up, since a living node may have a copy. `upwell forget {absent}` goes \
         on from that"
    )]
    HasCopy { shard: NodeId, absent: NodeId },
    #[error("the cluster has never had a node {0}; `upwell status` lists its nodes")]
    UnknownNode(NodeId),
    #[error("node {0} is alive; `upwell drain {0}` first")]
    StillAlive(NodeId),
    #[error("node {0} is still needed. {1}")]
    StillNeeded(NodeId, upwell_protocol::Outage),
    #[error("the shard of node {0} is not quarantined; `upwell status` shows those that are")]
    NotQuarantined(NodeId),
    #[error("it was run again, in vain. {0}")]
    StillQuarantined(upwell_protocol::Outage),
    #[error("the cluster did not agree; it needs a majority of its voters, which `upwell status` lists")]
    NoAgreement,
    #[error("there is nothing to stop. {0}")]
    NothingToStop(String),
    #[error("the script has been stopped, but some of its work may go on; `upwell list tasks` shows what is left")]
    NotStopped,
    #[error(
        "the shard of node {0} has no living copy, so any of the job's work in it will go on when that returns; \
         the rest has been stopped. Run this again then"
    )]
    StopMissedShard(NodeId),
    #[error("no submitted job has the name or ID {0:?}; `upwell list jobs` shows those that there are")]
    NoSuchJob(String),
    #[error(
        "{0} is a program that was not submitted, so its output and its status have gone to its own terminal. \
         `upwell explain {0}` says how its work stands"
    )]
    NotSubmitted(String),
    #[error("the name {name} is taken. {job} Choose another name, or free this one with {cure}")]
    NameTaken { name: String, job: String, cure: String },
    #[error("there is nothing to resume. {0}")]
    NothingToResume(String),
    #[error("that job is still running; `upwell stop {0}` ends it")]
    StillRunning(String),
    #[error("the shard of node {0} does not answer, or no longer lists the job; `upwell status` shows what is down")]
    NoOutput(NodeId),
    #[error("there is no recording of {id}: {why}")]
    NoRecording { id: String, why: String },
    #[error("it has no worker to look into. {0}")]
    NoWorker(String),
    #[error(transparent)]
    Playback(#[from] upwell_runtime::PlaybackError),
    #[error("cannot listen on {address}: {source}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error(transparent)]
    Watch(#[from] upwell_watch::Error),
    #[error("cannot use {path}: {source}")]
    File { path: PathBuf, source: io::Error },
    #[error(transparent)]
    Link(#[from] upwell_link::Error),
    #[error(transparent)]
    Runtime(#[from] upwell_runtime::Error),
}

/// Adds the path to a failure of the file system.
pub trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|source| Error::File { path: path.to_owned(), source: source.into() })
    }
}
