//! The command line, as its user writes it.

use std::ops::RangeInclusive;
use std::time::Duration;
use std::{collections::BTreeMap, ffi::OsString, net::SocketAddr, path::PathBuf};

use clap::{Args, Parser, Subcommand, ValueEnum, value_parser};
use serde::{Deserialize, Serialize};
use upwell_link::Address;
use upwell_protocol::{CallerId, NodeId, ObjectId};

use crate::error::{At, Error};
use crate::{machine, slurm::Slurm, target::Target};

/// Runs Python tasks and actors on a cluster that keeps its answers right when machines die.
#[derive(Parser)]
#[command(name = "upwell", bin_name = "upwell", version)]
pub struct Command {
    #[command(subcommand)]
    pub verb: Verb,
}

#[derive(Subcommand)]
pub enum Verb {
    /// Start a cluster on this machine, in the background, or restart its nodes that are down
    Up(Up),
    /// Show a cluster's nodes
    Status(Status),
    /// End a cluster that `up` started. Its folder stays, and `up` brings it back
    Down(Folder),
    /// Run a Python program here, with Upwell standing in wherever it or its libraries import `ray`
    ///
    /// If no cluster is named or running, it gets a private node.
    Run(Run),
    /// Run a script as a job of the cluster, which outlives this machine, and print its ID
    #[command(
        after_help = "Example:\n  upwell submit --name ppo-3 --working-dir . --env MUJOCO_GL=egl -m lab.train lr=3e-4"
    )]
    Submit(Submit),
    /// Wait for a job to end, print its output and exit with its status
    Wait(Wait),
    #[command(flatten)]
    Watch(crate::watch::args::Verb),
    #[command(flatten)]
    Debug(crate::debugging::Verb),
    /// Have a node hand its work, its data and its roles to the others, and exit. SIGTERM does the same
    Drain(Subject),
    /// Run a node's quarantined shard again, from its log
    Retry(Subject),
    /// Give up a node's shard that is quarantined or has no copy left. What depends on it fails, with no way back
    DeclareLost(Subject),
    /// Stop listing a node that is down, and waiting for it. If it is started again it is back
    ///
    /// Its data stays on the others. But if they all restarted and are waiting for it, they go on from their own disks,
    /// and whatever only its disk has is lost. That is nothing, unless one of theirs is an old copy or empty.
    Forget(Forget),
    /// Have a job go on that has paused at an error. With no job, have a cluster go on from disks that may be old
    ///
    /// A job tries the failed task or call again. A cluster loses whatever was saved after its disks: `upwell status`
    /// says when it waits for this, and you should first start every node that can be started.
    #[command(after_help = "Example:\n  upwell resume ppo-3 --reload")]
    Resume(Resume),
    /// Run one node in the foreground, for real machines
    Node(Box<Node>),
    /// Under `srun`: start a node on each allocated machine, run a script on them, and clear up
    #[command(after_help = "Example:\n  srun --nodes 4 --exclusive upwell slurm train.py --epochs 3")]
    Slurm(Slurm),
    /// Print a script that makes a shell complete these commands
    #[command(after_help = "Example:\n  source <(upwell completion bash)")]
    Completion { shell: clap_complete::Shell },
}

#[derive(Args)]
pub struct Folder {
    /// The cluster's folder [default: ~/.upwell/cluster]
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Folder {
    pub fn usual() -> PathBuf {
        machine::home().join("cluster")
    }

    pub fn path(&self) -> Result<PathBuf, Error> {
        let dir = self.dir.clone().unwrap_or_else(Folder::usual);
        std::path::absolute(&dir).at(&dir)
    }
}

// Flags that only choose what a command prints, waits for or acts on (--json, --wait, --all), or that one of our own
// launchers passes, trade nothing away. They have no figures and no entries in the journal.
#[derive(Args)]
pub struct Up {
    #[command(flatten)]
    pub folder: Folder,
    /// How many nodes. Each counts as a machine of its own [default: 4]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub nodes: Option<u16>,
    #[command(flatten)]
    pub size: Size,
    #[command(flatten)]
    pub cluster_config: ClusterConfig,
    #[command(flatten)]
    pub timeouts: Timeouts,
    /// Print JSON, as `status` does
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct Mode {
    // Gains speed: on eight machines at ea776e26 the main job kept 70.3% of the cores useful, not 46.7%, and a plain
    // loop made 53,900 tasks a second, not 559 (journal/first-comparison.md). Off because it weakens two promises.
    // Turn it on for a program that mostly waits for saves, and can bear both. See journal/running-ahead.md.
    /// Let the whole program run ahead of the log. It is faster, but a driver that dies may lose its last submissions,
    /// and the side effects of a process that died may show what never came to pass
    #[arg(long)]
    pub run_ahead: bool,
}

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    pub target: Target,
    #[command(flatten)]
    pub mode: Mode,
    // Gains a terminal for the debugger; there is nothing to measure. Off because nothing is then spread or recovered.
    // Turn it on to step through a task. See journal/one-process-debugging.md.
    /// Run every task and actor in the program's own process, where `breakpoint()` works
    #[arg(long, conflicts_with_all = ["dir", "address"])]
    pub debug: bool,
    // Finds code that does not come back exactly, before a real failure does; how often it does was not measured. Off
    // because it kills processes. Turn it on once for a new program, before a long run. See journal/divergence.md.
    /// Kill workers and nodes while the program runs, on a cluster that is started for it. Then report each function
    /// and class that did not come back exactly, and fail if there is one
    #[arg(long, conflicts_with_all = ["dir", "address", "debug"])]
    pub drill: bool,
    /// For each of the drill's three nodes [default: all that this process may use]
    #[arg(long, requires = "drill", value_parser = amount)]
    pub cpus: Option<f64>,
    /// For each of the drill's three nodes [default: none]
    #[arg(long, requires = "drill", value_parser = amount)]
    pub gpus: Option<f64>,
    /// For each of the drill's three nodes, such as '{"licence": 2}'
    #[arg(long, requires = "drill", value_name = "JSON")]
    pub resources: Option<String>,
    /// What would follow `python`: a file or `-m MODULE`, and its arguments
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true, value_name = "SCRIPT")]
    pub script: Vec<OsString>,
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("claim").multiple(true))]
pub struct Submit {
    #[command(flatten)]
    pub target: Target,
    #[command(flatten)]
    pub mode: Mode,
    /// Then do as `wait` does. The ID goes to standard error, and the job goes on if this command is interrupted
    #[arg(long)]
    pub wait: bool,
    /// For `logs`, `wait`, `stop` and `explain`. No other job that is listed may have it
    #[arg(long, value_parser = job_name)]
    pub name: Option<String>,
    /// A folder to send, less what its .gitignore and .rayignore files name. The job runs in a copy of it on each node
    #[arg(long, value_name = "FOLDER")]
    pub working_dir: Option<PathBuf>,
    /// More to leave out of that folder, as a line of a .gitignore. It may be repeated
    #[arg(long, value_name = "PATTERN", requires = "working_dir")]
    pub exclude: Vec<String>,
    /// A variable for all of the job's processes. A NAME alone has this shell's value. It may be repeated
    #[arg(long, value_name = "NAME[=VALUE]", value_parser = variable)]
    pub env: Vec<(String, String)>,
    /// A package to install for the job, as pip takes it, or a .txt file of requirements. It may be repeated
    #[arg(long, value_name = "REQUIREMENT")]
    pub pip: Vec<String>,
    /// The job's `runtime_env`, to which the other flags add. With `-` it is read from standard input
    #[arg(long, value_name = "JSON")]
    pub runtime_env_json: Option<String>,
    /// How long the job's actors may stay busy once its script has ended, or `inf` [default: --retention-s]
    #[arg(long, value_name = "SECONDS", value_parser = linger_s)]
    pub linger_s: Option<f64>,
    // Gains a run that outlasts a bug. Off because a job that nobody watches would then keep its cores, where it might
    // have failed and made way. Turn it on for a long run. See journal/mending.md.
    /// Wait for `upwell resume`, with the actors alive, at an error that the job's code does not catch
    #[arg(long)]
    pub pause_on_error: bool,
    /// Wait until so many CPUs are free of other jobs' claims, and of other programs' actors and groups
    #[arg(long, group = "claim", value_parser = claimed)]
    pub cpus: Option<f64>,
    /// The same for GPUs
    #[arg(long, group = "claim", value_parser = claimed)]
    pub gpus: Option<f64>,
    /// A job goes ahead of those with a lower number, and has them parked if that makes room for it [default: 0]
    #[arg(long, requires = "claim", allow_negative_numbers = true)]
    pub priority: Option<i32>,
    /// Run a module, as `python -m` does. All that follows is its arguments
    #[arg(short, value_name = "MODULE", num_args = 1.., allow_hyphen_values = true, conflicts_with = "script")]
    pub module: Vec<OsString>,
    /// A Python file, and its arguments. It is sent with those of your own modules that it imports
    #[arg(required_unless_present = "module", trailing_var_arg = true, value_name = "SCRIPT")]
    pub script: Vec<OsString>,
}

#[derive(Args)]
pub struct Wait {
    /// Its name, or an ID as `submit` or `list jobs` printed it
    pub job: String,
    /// Its result has expired since this command began
    #[arg(long, hide = true)]
    pub expired: bool,
    #[command(flatten)]
    pub target: Target,
}

#[derive(Args)]
pub struct Subject {
    /// The node's ID, as `status` shows it
    pub node: NodeId,
    #[command(flatten)]
    pub target: Target,
}

#[derive(Args)]
pub struct Forget {
    /// The node's ID, as `status` shows it
    #[arg(required_unless_present = "all")]
    pub node: Option<NodeId>,
    /// Every node that is down. A voter that the cluster waits for is first given 20 s to start
    #[arg(long, conflicts_with = "node")]
    pub all: bool,
    #[command(flatten)]
    pub target: Target,
}

#[derive(Args)]
pub struct Resume {
    /// Its name, or its ID
    pub job: Option<String>,
    /// First give the job's processes its files as they are now. What they could not take is refused
    #[arg(long, requires = "job", group = "answer")]
    pub reload: bool,
    /// Carry over what can be, whatever cannot
    #[arg(long, requires = "reload")]
    pub force: bool,
    /// Where the project is, if not where it was submitted from
    #[arg(long, value_name = "FOLDER", requires = "reload")]
    pub working_dir: Option<PathBuf>,
    /// Run this file with the variables of what has raised, and stay paused
    #[arg(long, value_name = "FILE", requires = "job", group = "answer")]
    pub run: Option<PathBuf>,
    /// Let the error take its course
    #[arg(long, requires = "job", group = "answer")]
    pub raise: bool,
    #[command(flatten)]
    pub target: Target,
}

#[derive(Args)]
pub struct Status {
    #[command(flatten)]
    pub target: Target,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct Node {
    /// The address of the cluster to join. Without it, the node founds one, unless its key has already done so
    #[arg(long, value_name = "ADDRESS")]
    pub join: Option<Address>,
    // Off because a founder that had lost its disk would make a second cluster. See journal/old-disks.md.
    /// In an empty folder, found a cluster even though the key has founded one before. Give it for one start only
    #[arg(long)]
    pub found: bool,
    /// Where the node keeps its data, on a disk of this machine's own [default: under ~/.upwell/nodes]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// [default: this machine's address, and the first free port from 7733]
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Have "this machine's address" be the one on this interface or subnet, such as ib0 or 10.1.0.0/16
    #[arg(long)]
    pub network: Option<String>,
    /// Where other machines reach this node, if not where it listens
    #[arg(long, value_name = "IP:PORT")]
    pub advertise: Option<SocketAddr>,
    /// Serve /healthz, /readyz and /metrics here, and the dashboard to those who have its token
    #[arg(long, value_name = "IP:PORT")]
    pub http: Option<SocketAddr>,
    /// Nodes with the same label may fail together, so they never hold copies for each other [default: the host name]
    #[arg(long, value_name = "LABEL")]
    pub machine: Option<String>,
    /// Copies are spread over racks
    #[arg(long, value_name = "LABEL")]
    pub rack: Option<String>,
    // Gains safety when many machines go together: without it, killing six nodes of nine lost six actors of nine. Off
    // because a node cannot tell that it is such a machine, and steady ones bear a copy of all that it has. Turn it on
    // for each machine that may be reclaimed. See journal/operating.md.
    /// This machine may be taken away, with many others. Steady machines then keep a copy of all that it has
    #[arg(long)]
    pub spot: bool,
    /// For tasks and actors to select nodes by, such as '{"zone": "a"}'
    #[arg(long, value_name = "JSON", value_parser = labels)]
    pub labels: Option<Labels>,
    /// The cluster's key. A founder creates it if it is missing [default: looked up in ~/.upwell/keys]
    #[arg(long, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// Eight hexadecimal digits [default: the one that the folder remembers, or a random one]
    #[arg(long)]
    pub id: Option<NodeId>,
    // Gains a node whose cores all go to keeping copies; the gain was not measured. Off because it then does no work.
    // Turn it on for the steady machines that bear the writes of many spot ones. It has no entry of its own, and
    // journal/operating.md has those machines.
    /// Vote and keep copies, but run no work
    #[arg(long, conflicts_with_all = ["cpus", "gpus", "resources"])]
    pub storage_only: bool,
    #[command(flatten)]
    pub size: Size,
    #[command(flatten)]
    pub cluster_config: ClusterConfig,
    #[command(flatten)]
    pub timeouts: Timeouts,

    /// The whole cluster of one script: no disk, no port, no copies
    #[arg(long, hide = true, conflicts_with_all = ["join", "dir", "listen", "key_file", "durability", "copies"])]
    pub embedded: bool,
    /// The file that the node's output goes to, which it then rotates
    #[arg(long, hide = true, value_name = "FILE")]
    pub log: Option<PathBuf>,
    /// Ends when this process does
    #[arg(long, hide = true, value_name = "PID")]
    pub die_with: Option<u32>,
    /// Says where it will listen, and reads from stdin an address with more nodes to join
    #[arg(long, hide = true)]
    pub gather: bool,
}

pub type Labels = BTreeMap<String, String>;
pub type Amounts = BTreeMap<String, f64>;

#[derive(Args)]
#[command(next_help_heading = "What a node has")]
pub struct Size {
    /// [default: those that this process may use, shared among the nodes]
    #[arg(long, value_parser = amount)]
    pub cpus: Option<f64>,
    /// [default: this machine's for a lone node, and otherwise none]
    #[arg(long, value_parser = amount)]
    pub gpus: Option<f64>,
    /// Custom resources, such as '{"licence": 2}'
    #[arg(long, value_name = "JSON", value_parser = amounts)]
    pub resources: Option<Amounts>,
    /// The size of the object store, which spills to disk beyond it [default: 30% of memory, shared among the nodes]
    #[arg(long, value_name = "BYTES", value_parser = value_parser!(u64).range(machine::STORE_BYTES))]
    pub store_bytes: Option<u64>,
}

#[derive(Args, Default, PartialEq)]
#[command(next_help_heading = "Fixed when a cluster is founded")]
pub struct ClusterConfig {
    /// When a submission counts as saved [default: disk]
    #[arg(long)]
    pub durability: Option<Durability>,
    /// How many machines hold each record. Only with 1 does a lone machine do any work [default: 3, or all if fewer
    /// are started by `up`]
    #[arg(long, value_parser = value_parser!(u8).range(1..))]
    pub copies: Option<u8>,
    /// How long a gone driver's results stay readable [default: 3600]
    #[arg(long, value_name = "SECONDS")]
    pub retention_s: Option<u32>,
}

#[derive(Args, Clone, Copy, Default, Serialize, Deserialize)]
#[command(next_help_heading = "Failure detection (give every node the same)")]
pub struct Timeouts {
    /// How long a node may be silent on a healthy network before it is declared dead. A crash is noticed at once
    /// [default: 1.6]
    #[arg(long, value_name = "SECONDS", value_parser = timeout_s)]
    pub failure_timeout_s: Option<f64>,
    /// How far each wait for a node may grow while the network is slow [default: 20]
    #[arg(long, value_name = "SECONDS", value_parser = timeout_s)]
    pub longest_timeout_s: Option<f64>,
}

impl Timeouts {
    pub fn or_default(self) -> upwell_protocol::Timeouts {
        let usual = upwell_protocol::Timeouts::default();
        upwell_protocol::Timeouts {
            failure: self.failure_timeout_s.map_or(usual.failure, Duration::from_secs_f64),
            longest: self.longest_timeout_s.map_or(usual.longest, Duration::from_secs_f64),
        }
    }
}

/// With less, one late heartbeat would make a suspect.
const TIMEOUTS_S: RangeInclusive<f64> = 1.0..=3600.0;

fn timeout_s(text: &str) -> Result<f64, String> {
    let seconds = text.parse().ok().filter(|seconds| TIMEOUTS_S.contains(seconds));
    seconds.ok_or_else(|| format!("expected {} to {} seconds", TIMEOUTS_S.start(), TIMEOUTS_S.end()))
}

pub const DEFAULT_COPIES: u8 = 3;
pub const DEFAULT_RETENTION_S: u32 = 3600;

#[derive(Clone, Copy, Default, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// Once every copy has synced it. Survives losing power everywhere
    #[default]
    Disk,
    // Gains little: on eight machines at ea776e26 the main job kept 49.2% of the cores useful, not 46.7%
    // (journal/first-comparison.md). Off because confirmed submissions can then be lost. Choose it where syncs are
    // slow and that loss is bearable. See journal/two-marks.md.
    /// Once every copy has it in memory. Faster, but a power cut to all copies at once may lose the last submissions
    Memory,
}

/// Large enough for memory in bytes, and small enough that amounts fit the scheduler's integers.
const MAX_AMOUNT: f64 = 1e14;

fn checked(amount: f64) -> Result<f64, String> {
    if (0.0..=MAX_AMOUNT).contains(&amount) { Ok(amount) } else { Err(format!("expected 0 to {MAX_AMOUNT:e}")) }
}

fn amount(text: &str) -> Result<f64, String> {
    checked(text.parse().map_err(|_| "expected a number")?)
}

fn amounts(text: &str) -> Result<Amounts, String> {
    let amounts: Amounts =
        serde_json::from_str(text).map_err(|error| format!("expected names and numbers: {error}"))?;
    if amounts.contains_key("CPU") || amounts.contains_key("GPU") {
        return Err("give CPUs and GPUs with --cpus and --gpus".to_owned());
    }
    amounts.into_iter().map(|(name, amount)| Ok((name, checked(amount)?))).collect()
}

const MAX_NAME_BYTES: usize = 100;

pub fn job_name(text: &str) -> Result<String, String> {
    let is_plain = text.chars().all(|it| it.is_alphanumeric() || "-_.=+,@:/".contains(it));
    if text.parse::<ObjectId>().is_ok() || text.parse::<CallerId>().is_ok() {
        Err("it would be taken for an ID".into())
    } else if is_plain && text.starts_with(char::is_alphanumeric) && text.len() <= MAX_NAME_BYTES {
        Ok(text.into())
    } else {
        Err(format!(
            "expected a letter or a digit, and then more of those or of -_.=+,@:/ up to {MAX_NAME_BYTES} in all"
        ))
    }
}

fn variable(text: &str) -> Result<(String, String), String> {
    match text.split_once('=') {
        _ if text.is_empty() || text.starts_with('=') => Err("expected NAME=VALUE, or a NAME".into()),
        Some((name, value)) => Ok((name.into(), value.into())),
        None => {
            std::env::var(text).map(|value| (text.into(), value)).map_err(|_| "this shell has no such variable".into())
        }
    }
}

fn claimed(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|it| (0.0..=1e9).contains(it)).ok_or("expected a number, of 0 or more".into())
}

fn linger_s(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|seconds| *seconds >= 0.0).ok_or_else(|| "expected 0 or more seconds, or inf".into())
}

fn labels(text: &str) -> Result<Labels, String> {
    serde_json::from_str(text).map_err(|error| format!("expected names and strings: {error}"))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn the_flags_do_not_contradict_each_other() {
        Command::command().debug_assert();
    }

    #[test]
    fn resources_must_be_names_with_sane_amounts() {
        assert_eq!(amounts(r#"{"licence": 0.5}"#), Ok(Amounts::from([("licence".to_owned(), 0.5)])));
        for text in ["[1]", r#"{"a": -1}"#, r#"{"a": "b"}"#, r#"{"CPU": 1}"#, r#"{"a": 1e30}"#] {
            assert!(amounts(text).is_err(), "{text}");
        }
        assert!(amount("NaN").is_err());
    }
}
