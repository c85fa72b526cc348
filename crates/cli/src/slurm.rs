//! `upwell slurm`, and what a Slurm job has been given of this machine. Not every site enforces that with cgroups.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::{env, ffi::OsString};

use clap::Args;
use serde::Serialize;

use crate::args::Durability;
use crate::error::{At, Error};
use crate::machine;
use crate::python::Python;

#[derive(Args, Serialize)]
pub struct Slurm {
    /// Run no script, but lend these machines to the cluster of this job until either ends
    #[arg(long, value_name = "JOB", conflicts_with_all = ["script", "durability"])]
    join: Option<u64>,
    /// A folder on each machine's own disk, in which its node keeps its data [default: $TMPDIR, or /tmp]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// When a submission counts as saved [default: disk]
    #[arg(long)]
    durability: Option<Durability>,
    /// What would follow `python`: a file or `-m MODULE`, and its arguments
    #[arg(required_unless_present = "join", trailing_var_arg = true, allow_hyphen_values = true)]
    #[serde(skip)]
    script: Vec<OsString>,
}

/// This process becomes the Python module that looks after the node and the script.
pub fn launch(args: &Slurm, python: &Python) -> Result<(), Error> {
    let options = serde_json::to_string(args).at(args.scratch.as_deref().unwrap_or(&python.executable))?;
    let mut command = python.command("upwell._commands.slurm");
    command.arg(machine::home()).arg(options).args(&args.script);
    Err(command.exec()).at(&python.executable)
}

pub fn allocated_cores() -> Option<usize> {
    amount("SLURM_CPUS_ON_NODE").map(|cores| cores as usize)
}

pub fn allocated_memory_bytes(visible_gpus: usize) -> Option<u64> {
    // A shell that `salloc` starts on a login machine has the sizes of memory too, but not this.
    let cores = amount("SLURM_CPUS_ON_NODE")?;
    let gpus = amount("SLURM_GPUS_ON_NODE").unwrap_or(visible_gpus as u64);
    // A site's default for each core may be there besides the one that the user has asked for.
    let ways = [("SLURM_MEM_PER_GPU", gpus), ("SLURM_MEM_PER_NODE", 1), ("SLURM_MEM_PER_CPU", cores)];
    let mebibytes = ways.into_iter().find_map(|(each, count)| Some(amount(each)? * count).filter(|it| *it > 0))?;
    Some(mebibytes << 20)
}

/// To Slurm, zero means all that there is.
fn amount(variable: &str) -> Option<u64> {
    env::var(variable).ok()?.parse().ok().filter(|amount| *amount > 0)
}
