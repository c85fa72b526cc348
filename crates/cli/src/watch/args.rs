//! The commands that watch a cluster, as their user writes them.

use std::net::SocketAddr;

use clap::{Args, Subcommand, ValueEnum};
use upwell_protocol::NodeId;

use crate::target::Target;

#[derive(Subcommand)]
pub enum Verb {
    /// Serve the dashboard from this machine, and open it in a browser
    #[command(after_help = "Example, on a machine that you reach by `ssh -L 7780:localhost:7780`:\n  \
                            upwell dashboard --listen 127.0.0.1:7780 --no-open")]
    Dashboard(Dashboard),
    /// Show what a cluster is doing, every second
    #[command(after_help = "Example:\n  upwell top --json | jq '.points[-1].calls_per_s'")]
    Top(Top),
    /// List nodes, jobs, actors, unfinished tasks or metrics
    #[command(after_help = "Examples:\n  upwell list tasks\n  upwell list actors --node 00000002 --json")]
    List(List),
    /// Say why a job, a task, a call or an actor is waiting, and what has happened to it
    #[command(after_help = "Example:\n  upwell explain $(upwell list tasks --json | jq -r '.[0].id')")]
    Explain(Explain),
    /// Show all that a job has printed, or else what each node has lately heard printed
    #[command(after_help = "Examples:\n  upwell logs ppo-3 -f --tail 20\n  upwell logs ppo-3 --actor Learner")]
    Logs(Logs),
    /// End a job and all that it has submitted, or one task or actor
    #[command(after_help = "Example:\n  upwell stop ppo-3")]
    Stop(Stop),
    /// Forget a job that has ended, with its output. Its name is then free
    Delete(Delete),
}

#[derive(Args)]
pub struct Dashboard {
    #[command(flatten)]
    pub target: Target,
    /// [default: 127.0.0.1:7780, or any free port if that is taken]
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Only print the link
    #[arg(long)]
    pub no_open: bool,
}

#[derive(Args)]
pub struct Top {
    #[command(flatten)]
    pub target: Target,
    /// Print one screen and exit, as it does if its output is not a terminal
    #[arg(long)]
    pub once: bool,
    /// Print all that the dashboard would show, once, as JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Things {
    Nodes,
    /// Scripts that were submitted, drivers that are connected, and past ones
    Jobs,
    Actors,
    Tasks,
    /// What programs have measured by `upwell.util.metrics`, summed over all nodes
    Metrics,
}

#[derive(Args)]
pub struct List {
    pub things: Things,
    #[command(flatten)]
    pub target: Target,
    /// Only those on this node
    #[arg(long)]
    pub node: Option<NodeId>,
    /// At most this many. One node lists no more than 2,000
    #[arg(long, default_value_t = 100)]
    pub limit: u32,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct Explain {
    /// From `ref.hex()`, `upwell list` or `upwell submit`, or a job's or an actor's name
    pub id: String,
    #[command(flatten)]
    pub target: Target,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct Logs {
    /// A submitted job's name or ID, or those of one of its actors
    pub job: Option<String>,
    /// Only what the actors with this class, name or ID have printed
    #[arg(long, requires = "job")]
    pub actor: Option<String>,
    /// Begin with the last so many lines
    #[arg(long, short = 'n', value_name = "LINES", requires = "job")]
    pub tail: Option<usize>,
    #[command(flatten)]
    pub target: Target,
    /// Only what was printed on this node
    #[arg(long, conflicts_with = "job")]
    pub node: Option<NodeId>,
    /// Go on printing what is new, until the job ends
    #[arg(long, short)]
    pub follow: bool,
    /// Print a line of JSON for each
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct Stop {
    /// A job's or an actor's name, or an ID as `submit` or `list` printed it. A driver's stops all of its program's work
    pub job: String,
    #[command(flatten)]
    pub target: Target,
}

#[derive(Args)]
pub struct Delete {
    /// Its name, or its ID
    pub job: String,
    #[command(flatten)]
    pub target: Target,
}
