//! `upwell replay`, `stack` and `profile`.

use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{self, Command};
use std::{ffi::OsString, io::Read, thread, time::Duration};

use clap::{Args, Subcommand};
use rustix::process::{Pid, Signal, kill_process};
use upwell_link::{private, unix};
use upwell_protocol::debug::{Inquiry, MAX_PROFILE_S, RECORDING_PIECE_BYTES};
use upwell_protocol::session::Notice;
use upwell_protocol::watch::{Query, State, WorkItemReport};
use upwell_protocol::{NodeId, ObjectId, Peer};
use upwell_runtime::{Playback, Recordings, WORKER_ENVIRONMENT};
use upwell_watch::{Line, words};

use crate::error::{At, Error};
use crate::python::Python;
use crate::target::Target;
use crate::{say, watch};

/// A recording is written just after its error is sent, so a node is asked this often, with this pause.
const ATTEMPTS: u32 = 4;
const ATTEMPT_GAP: Duration = Duration::from_millis(500);
const MAX_STACKS: u32 = 100;

#[derive(Subcommand)]
pub enum Verb {
    /// Run a failed task or call again on this machine, under a debugger, with all that it had the first time
    #[command(
        after_help = "Examples:\n  upwell replay 5f1c09a7be42\n  upwell replay 5f1c09a7be42 --under 'gdb --args'"
    )]
    Replay(Replay),
    /// Show where a task, a call or an actor is in its code, or where all that are running are
    #[command(
        after_help = "Examples:\n  upwell stack\n  upwell stack --locals $(upwell list tasks --json | jq -r '.[0].id')"
    )]
    Stack(Stack),
    /// Draw a flame graph of where a task or an actor spends its time
    #[command(after_help = "Example:\n  upwell profile simulator-3 --seconds 30 --output simulator.svg")]
    Profile(Profile),
}

#[derive(Args)]
pub struct Replay {
    /// As the error gave it, or the `ref.hex()` of the task or call, or a file that --save wrote
    id: String,
    #[command(flatten)]
    target: Target,
    /// Stop at its first line, and not only where it raises
    #[arg(long)]
    step: bool,
    /// Only run it. The exit status is 0 if it no longer fails
    #[arg(long, conflicts_with = "step")]
    no_debugger: bool,
    // Gains a replay whose changes to files stay; there is nothing to measure. Off because a replay once emptied its
    // task's log. Turn it on if you need those files, and can spare what they replace. See
    // journal/bugs/O3-replay-touches-files.md.
    /// Let it change this machine's files. Otherwise it has a private view of them, which is thrown away
    #[arg(long)]
    real_files: bool,
    /// Start Python by way of this command, such as 'gdb --args' or 'valgrind'
    #[arg(long, value_name = "COMMAND")]
    under: Option<String>,
    /// Only write the recording to this file, which can be replayed with no cluster
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

#[derive(Args)]
pub struct Stack {
    /// From `ref.hex()` or `upwell list`, or an actor's name
    id: Option<String>,
    #[command(flatten)]
    target: Target,
    /// Only those on this node
    #[arg(long, conflicts_with = "id")]
    node: Option<NodeId>,
    // Gains the values that a stuck step has; its cost was not measured. Off because they make the output long, and may
    // be secret. Turn it on when the stack alone does not explain a wait. The journal has no entry on it.
    /// Show each frame's variables too
    #[arg(long)]
    locals: bool,
}

#[derive(Args)]
pub struct Profile {
    /// From `ref.hex()` or `upwell list`, or an actor's name
    id: String,
    #[command(flatten)]
    target: Target,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_PROFILE_S)))]
    seconds: u32,
    // Gains a view inside C libraries. Off because it slows the worker, by an amount that was not measured. Turn it on
    // when most of the time is in one library call. The journal has no entry on it.
    /// Show the frames of C code too. This slows the worker meanwhile
    #[arg(long)]
    native: bool,
    #[arg(long, short, value_name = "FILE", default_value = "profile.svg")]
    output: PathBuf,
}

pub fn run(verb: &Verb, python: &Python) -> Result<(), Error> {
    match verb {
        Verb::Replay(args) => replay(args, python),
        Verb::Stack(args) => stack(args),
        Verb::Profile(args) => profile(args),
    }
}

fn replay(args: &Replay, python: &Python) -> Result<(), Error> {
    let recording = fetch(args)?;
    if let Some(path) = &args.save {
        return private::write(path, &recording).at(path);
    }
    let playback = Playback::open(recording.into())?;
    eprintln!(
        "upwell: replaying {}, which failed on node {}. The cluster is not touched.",
        playback.subject, playback.node
    );
    let socket = unix::fresh_name();
    let listener = unix::listen(&socket).map_err(upwell_link::Error::from)?;
    let under = args.under.iter().flat_map(|it| it.split_whitespace()).map(OsString::from);
    let mut words = under.chain(python.unbuffered("upwell._worker.offline_replay"));
    let program = PathBuf::from(words.next().expect("Python is among them"));
    let mut command = Command::new(&program);
    let mode = if args.step {
        "step"
    } else if args.no_debugger {
        "run"
    } else {
        "post-mortem"
    };
    command.args(words).env("UPWELL_SOCKET", socket);
    command.env("UPWELL_REPLAY", format!("{mode} {}", playback.failed.result(0))).env_remove("UPWELL_ADDRESS");
    command.envs(WORKER_ENVIRONMENT.into_iter().filter(|(name, _)| std::env::var_os(name).is_none()));
    command.env_remove("UPWELL_REAL_FILES").envs(args.real_files.then_some(("UPWELL_REAL_FILES", "1")));
    let mut worker = command.spawn().at(&program)?;
    // SAFETY: no handler is installed. Ctrl-C is for the debugger, which has been started with the usual action.
    unsafe { libc::signal(libc::SIGINT, libc::SIG_IGN) };
    let pid = Pid::from_child(&worker);
    let server = thread::spawn(move || {
        if let Ok(Some(reason)) = playback.serve(&listener, show) {
            eprintln!("upwell: the replay ends here: {reason}");
            _ = kill_process(pid, Signal::KILL);
        }
    });
    let status = worker.wait().at(&program)?;
    // Its last words may still be in the socket, unless it never connected.
    (0..100).take_while(|_| !server.is_finished()).for_each(|_| thread::sleep(ATTEMPT_GAP / 100));
    if status.signal().is_some() {
        eprintln!("upwell: it has died of {status}.");
    }
    process::exit(status.code().unwrap_or(1))
}

fn show(notice: Notice) {
    match notice {
        Notice::Stdout { text, .. } => print!("{text}"),
        Notice::Stderr { text, .. } => eprint!("{text}"),
        Notice::Warning(text) => eprintln!("upwell: warning: {text}"),
        Notice::Saved(_) | Notice::Event { .. } | Notice::Job(_) | Notice::Measured(_) | Notice::MeasuredOnce(..) => {}
    }
}

fn fetch(Replay { id, target, .. }: &Replay) -> Result<Vec<u8>, Error> {
    // Anybody can see an ID in `ps`, and leave a file of that name.
    let path = Path::new(id);
    if path.is_file() && !id.chars().all(|it| it.is_ascii_hexdigit()) {
        let mut recording = Vec::new();
        private::open_file(path).and_then(|mut file| file.read_to_end(&mut recording)).at(path)?;
        return Ok(recording);
    }
    // Every embedded node gives out the same IDs, so only a name tells one of its steps from a cluster's.
    let (name, is_name) = match id.parse::<ObjectId>() {
        Ok(object) => (object.task.result(0).to_string(), false),
        Err(_) => (id.clone(), true),
    };
    let here = || read_all(|offset| Recordings::of_embedded_nodes().piece(&name, offset).map(Into::into));
    if let Some(recording) = is_name.then(here).flatten() {
        return Ok(recording);
    }
    let missing = |why: String| Error::NoRecording { id: id.clone(), why };
    let reach = || watch::line(target).and_then(|mut line| Ok((line.peers(None)?, line)));
    let (peers, line) = match reach() {
        Ok(reached) => reached,
        Err(error) => return (!target.is_named()).then(here).flatten().ok_or_else(|| missing(error.to_string())),
    };
    for _ in 0..ATTEMPTS {
        let piece = |peer: &Peer, offset| line.inquire(peer, Inquiry::Recording { name: name.clone(), offset }).ok();
        if let Some(recording) = peers.iter().find_map(|peer| read_all(|offset| piece(peer, offset))) {
            return Ok(recording);
        }
        thread::sleep(ATTEMPT_GAP);
    }
    Err(missing("no living node has one. Each keeps its last 2 GB for a day, and few of like failures".into()))
}

fn read_all(piece: impl Fn(u64) -> Option<Vec<u8>>) -> Option<Vec<u8>> {
    let mut all = Vec::new();
    loop {
        let piece = piece(all.len() as u64)?;
        all.extend(&piece);
        if piece.len() < RECORDING_PIECE_BYTES {
            return Some(all);
        }
    }
}

fn stack(Stack { id, target, node, locals }: &Stack) -> Result<(), Error> {
    let mut line = watch::line(target)?;
    let workers = match id {
        Some(id) => vec![worker_of(&mut line, id)?],
        None => busy_workers(&mut line, *node)?,
    };
    if workers.is_empty() {
        say("Nothing is running.");
    }
    let view = line.view()?;
    for (peer, pid, job) in workers {
        say(format_args!(
            "{} ({}), on node {} with the PID {pid}, {}.",
            job.label,
            job.id,
            peer.node,
            words::why(&job, &view)
        ));
        match line.inquire(&peer, Inquiry::Stack { pid, with_locals: *locals }) {
            Ok(text) => say(String::from_utf8_lossy(&text)),
            Err(error) if id.is_some() => return Err(error.into()),
            Err(error) => say(format_args!("{error}\n")),
        }
    }
    Ok(())
}

fn profile(Profile { id, target, seconds, native, output }: &Profile) -> Result<(), Error> {
    let mut line = watch::line(target)?;
    let (peer, pid, job) = worker_of(&mut line, id)?;
    say(format_args!("Sampling {}, on node {}, for {seconds} s...", job.label, peer.node));
    let graph = line.inquire(&peer, Inquiry::Profile { pid, seconds: *seconds, with_native: *native })?;
    private::write(output, &graph).at(output)?;
    say(format_args!("The flame graph is in {}. Open it in a browser.", output.display()));
    Ok(())
}

fn worker_of(line: &mut Line, id: &str) -> Result<(Peer, u32, WorkItemReport), Error> {
    let id = upwell_watch::resolve(line, id)?;
    let peers = line.peers(None)?;
    match workers(line, &peers, &Query { about: Some(id), ..Query::default() }).pop() {
        Some(worker) => Ok(worker),
        None => Err(Error::NoWorker(upwell_watch::explain(line, id)?.chain.swap_remove(0).text)),
    }
}

fn busy_workers(line: &mut Line, node: Option<NodeId>) -> Result<Vec<(Peer, u32, WorkItemReport)>, Error> {
    let peers = line.peers(node)?;
    let mut all = workers(line, &peers, &Query { tasks: u32::MAX, actors: u32::MAX, ..Query::default() });
    all.retain(|(_, _, job)| job.state != State::Idle && job.callee.is_none());
    all.sort_by_key(|(peer, pid, _)| (peer.node, *pid));
    all.dedup_by_key(|(peer, pid, _)| (peer.node, *pid));
    if all.len() > MAX_STACKS as usize {
        say(format_args!("These are the first {MAX_STACKS} of {}. Name one, or a --node.\n", all.len()));
        all.truncate(MAX_STACKS as usize);
    }
    Ok(all)
}

fn workers(line: &Line, peers: &[Peer], query: &Query) -> Vec<(Peer, u32, WorkItemReport)> {
    let mut workers = Vec::new();
    for sighting in line.ask(peers, |_| query.clone()) {
        let peer = peers.iter().find(|peer| peer.node == sighting.node());
        workers.extend(sighting.seen.account.work_items.into_iter().filter_map(|job| Some((*peer?, job.pid?, job))));
    }
    workers
}
