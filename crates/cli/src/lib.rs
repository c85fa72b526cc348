//! The `upwell` command.

mod abilities;
mod args;
mod cluster;
mod debugging;
mod error;
mod jobs;
mod machine;
mod node;
mod operator;
mod ports;
mod process;
mod python;
mod readiness;
mod rotation;
mod slurm;
mod status;
mod table;
mod target;
mod up;
mod watch;

use std::io::{self, Write};
use std::{ffi::OsString, fmt::Display, path::Path};

use clap::{CommandFactory, Parser};

use args::{Command, Verb};
use cluster::{Cluster, FolderLock};
use error::Error;
pub use python::Python;

/// Runs the command and returns its exit code. `args` starts with the program's name, as `sys.argv` does.
pub fn main(args: Vec<OsString>, python: Python) -> i32 {
    let command = match Command::try_parse_from(args) {
        Ok(command) => command,
        Err(usage) => {
            let _ = usage.print();
            return usage.exit_code();
        }
    };
    match run(command.verb, &python) {
        Ok(()) => 0,
        Err(error) => {
            eprintln!("upwell: {error}");
            1
        }
    }
}

/// The address of the cluster that was started on this machine without `--dir`, if it is running.
pub fn running_here() -> Option<String> {
    target::running_here().map(|found| found.address().to_string())
}

fn run(verb: Verb, python: &Python) -> Result<(), Error> {
    match verb {
        Verb::Up(args) => up::up(&args, python),
        Verb::Status(args) => status::status(&args),
        Verb::Down(folder) => down(&folder.path()?),
        Verb::Run(args) => jobs::run(&args, python),
        Verb::Submit(args) => jobs::submit(&args, python),
        Verb::Wait(args) => jobs::wait(&args, python),
        Verb::Watch(verb) => watch::run(&verb, python),
        Verb::Debug(verb) => debugging::run(&verb, python),
        Verb::Drain(args) => operator::drain(&args),
        Verb::Retry(args) => operator::retry(&args),
        Verb::DeclareLost(args) => operator::declare_lost(&args),
        Verb::Forget(args) => operator::forget(&args),
        Verb::Resume(ref args) if let Some(job) = &args.job => jobs::resume(job, args, python),
        Verb::Resume(args) => operator::resume(&args.target),
        Verb::Node(args) => node::node(*args, python),
        Verb::Slurm(args) => slurm::launch(&args, python),
        Verb::Completion { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "upwell", &mut script);
            say(String::from_utf8_lossy(&script));
            Ok(())
        }
    }
}

fn down(dir: &Path) -> Result<(), Error> {
    Cluster::open(dir)?;
    let _lock = FolderLock::take(dir)?;
    // An `up` that held the lock may have changed what is there.
    Cluster::load(dir)?.map_or(Ok(()), |cluster| cluster.stop())
}

/// Prints a line. A reader that has gone away, as `head` does, is no reason to fail.
fn say(text: impl Display) {
    let _ = writeln!(io::stdout(), "{text}");
}
