//! `upwell slurm`, and what a Slurm job has been given of this machine. Not every site enforces that with cgroups.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::{env, ffi::OsString};

use clap::{Args, Parser};
use serde::Serialize;

use crate::args::{Command, Durability, job_name};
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
    /// Keep the cluster's data in this folder, which all machines share, and run the script as a job. The same command
    /// then goes on with it in a later allocation
    #[arg(long, value_name = "DIR", conflicts_with_all = ["join", "scratch"])]
    resume: Option<PathBuf>,
    /// That job's name [default: the folder's]
    #[arg(long, requires = "resume", value_parser = job_name)]
    name: Option<String>,
    /// As for `upwell submit`
    #[arg(long, requires = "resume")]
    pause_on_error: bool,
    /// The interface or the subnet that the nodes are to use, such as ib0 or 10.1.0.0/16
    #[arg(long)]
    network: Option<String>,
    /// For each `upwell node`, as one word: --node-flag=--http=0.0.0.0:7734. It may be repeated
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true, value_parser = node_flag)]
    node_flag: Vec<String>,
    /// What would follow `python`: a file or `-m MODULE`, and its arguments
    #[arg(required_unless_present = "join", trailing_var_arg = true, allow_hyphen_values = true)]
    #[serde(skip)]
    script: Vec<OsString>,
}

/// The rest are this command's to choose.
const NODE_FLAGS: [&str; 9] =
    ["cpus", "gpus", "resources", "labels", "rack", "store-bytes", "http", "failure-timeout-s", "longest-timeout-s"];

fn node_flag(text: &str) -> Result<String, String> {
    let name = text.strip_prefix("--").and_then(|flag| flag.split_once('=')).map(|(name, _)| name);
    if !name.is_some_and(|name| NODE_FLAGS.contains(&name)) {
        return Err(format!("expected --NAME=VALUE, for one of {}", NODE_FLAGS.join(", ")));
    }
    let parsed = Command::try_parse_from(["upwell", "node", text]);
    parsed
        .map(|_| text.into())
        .map_err(|error| error.to_string().lines().next().unwrap_or_default().replace("error: ", ""))
}

#[derive(Serialize)]
struct Options<'a> {
    #[serde(flatten)]
    args: &'a Slurm,
    part: Option<u64>,
}

/// This process becomes the Python module that looks after the node and the script.
pub fn launch(args: &Slurm, python: &Python) -> Result<(), Error> {
    args.network.as_deref().map(machine::ip_on).transpose()?;
    let options = serde_json::to_string(&Options { args, part: own_part() });
    let options = options.at(args.scratch.as_deref().unwrap_or(&python.executable))?;
    let mut command = python.command("upwell._commands.slurm");
    command.arg(machine::home()).arg(options).args(&args.script);
    Err(command.exec()).at(&python.executable)
}

pub fn allocated_cores() -> Option<usize> {
    amount("SLURM_CPUS_ON_NODE").filter(|cores| *cores > 0).map(|cores| cores as usize)
}

pub fn allocated_memory_bytes(visible_gpus: usize) -> Option<u64> {
    // A shell that `salloc` starts on a login machine has the sizes of memory too, but not this.
    let cores = allocated_cores()? as u64;
    let gpus = amount("SLURM_GPUS_ON_NODE").unwrap_or(visible_gpus as u64);
    // A site's default for each core may be there besides the one that the user has asked for.
    let ways = [("GPU", gpus), ("NODE", 1), ("CPU", cores)].into_iter().filter(|(_, count)| *count > 0);
    // In a heterogeneous job, those with no suffix are the first part's on every machine.
    let suffix = own_part().map(|part| format!("_HET_GROUP_{part}")).unwrap_or_default();
    let mebibytes =
        { ways }.find_map(|(each, count)| Some(amount(&format!("SLURM_MEM_PER_{each}{suffix}"))? * count))?;
    // To Slurm, zero means all that there is.
    (mebibytes > 0).then_some(mebibytes << 20)
}

fn amount(variable: &str) -> Option<u64> {
    env::var(variable).ok()?.parse().ok()
}

/// Of a heterogeneous job. A bare `srun` gives the parts' machines only under an older name.
fn own_part() -> Option<u64> {
    let host = env::var("SLURMD_NODENAME").ok()?;
    let lists = |part| ["HET", "PACK"].map(|name| env::var(format!("SLURM_JOB_NODELIST_{name}_GROUP_{part}")));
    (0..amount("SLURM_HET_SIZE")?).find(|part| lists(*part).iter().flatten().any(|list| is_listed(&host, list)))
}

/// In a list such as `login,rack[1-2]n[01-08,12]`.
fn is_listed(host: &str, list: &str) -> bool {
    let mut is_in_brackets = false;
    let is_separator = |character| {
        is_in_brackets = character == '[' || (is_in_brackets && character != ']');
        character == ',' && !is_in_brackets
    };
    list.split(is_separator).any(|pattern| fits(host, pattern))
}

fn fits(host: &str, pattern: &str) -> bool {
    let Some((prefix, rest)) = pattern.split_once('[') else { return host == pattern };
    let Some((host, (ranges, rest))) = host.strip_prefix(prefix).zip(rest.split_once(']')) else { return false };
    let digits = host.bytes().take_while(u8::is_ascii_digit).count();
    let mut splits = (1..=digits).map(|length| host.split_at(length));
    splits.any(|(number, tail)| ranges.split(',').any(|range| is_in(number, range) == Some(true)) && fits(tail, rest))
}

/// A range's numbers are padded to the width of its first.
fn is_in(number: &str, range: &str) -> Option<bool> {
    let (first, last) = range.split_once('-').unwrap_or((range, range));
    let value: u64 = number.parse().ok()?;
    Some((first.parse().ok()?..=last.parse().ok()?).contains(&value) && number == format!("{value:00$}", first.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_hosts_has_those_that_slurm_would_expand_it_to() {
        let has = |host| is_listed(host, "login,rack[1-2]n[01-08,12],gpu1[8-11]");
        assert!(["login", "rack2n03", "rack1n12", "gpu19", "gpu110"].into_iter().all(has));
        assert!(!["log", "rack3n03", "rack1n3", "rack1n09", "rack1n012", "gpu9", "gpu112"].into_iter().any(has));
    }
}
