//! `upwell run`, `submit` and `wait`. All are drivers, so this process becomes the Python module that has them.

use std::os::unix::process::CommandExt;
use std::process::{self, Command, Stdio};
use std::{fs, io::Write, path::PathBuf, thread, time::Duration};

use upwell_client::Viewing;
use upwell_link::{KEY_FILE_VARIABLE, boot, tls::Tls};
use upwell_protocol::{CallerId, ObjectId};

use crate::args::{Mode, Run, Submit, Wait};
use crate::error::{At, Error};
use crate::python::Python;
use crate::target::{ADDRESS_VARIABLE, Target};

const CLOCK_TIMEOUT: Duration = Duration::from_secs(2);

pub fn run(args: &Run, python: &Python) -> Result<(), Error> {
    if args.drill {
        return drill(args, python);
    }
    let Run { target, mode, debug, script, .. } = args;
    let mut command = python.command("upwell._as_ray");
    command.envs(environment_of(mode)).envs(key_of(target));
    if target.is_named() {
        command.env(ADDRESS_VARIABLE, address_of(target)?);
    }
    if *debug {
        command.env("UPWELL_LOCAL_MODE", "1");
    } else {
        command.envs(clock_of(target).map(|clock| ("UPWELL_CLOCK", clock)));
    }
    Err(command.args(script).exec()).at(&python.executable)
}

/// This boot, and how far the cluster's monotonic clock is ahead of its own. `None` if they agree, or no node answers.
fn clock_of(target: &Target) -> Option<String> {
    let (endpoints, key) = target.contacts().ok()?;
    let answers = upwell_client::survey(endpoints, &Tls::new(&key), Viewing::Always, CLOCK_TIMEOUT);
    let founder = answers.into_iter().find_map(|(_, answer)| answer.ok()?.status.view)?.cluster_config.boot?;
    let (own, id) = (boot::this_boot(), fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?);
    (own.id != founder.id).then(|| format!("{} {}", id.trim(), own.wall_ns.saturating_sub(founder.wall_ns)))
}

fn drill(Run { mode, cpus, gpus, resources, script, .. }: &Run, python: &Python) -> Result<(), Error> {
    // Whatever fits on a private node must fit on one of these.
    let cpus = cpus.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from) as f64);
    let mut command = python.command("upwell._commands.drill");
    command.envs(environment_of(mode)).arg(format!("--cpus={cpus}"));
    command
        .args(gpus.map(|gpus| format!("--gpus={gpus}")))
        .args(resources.as_ref().map(|it| format!("--resources={it}")));
    Err(command.arg("--").args(script).exec()).at(&python.executable)
}

pub fn submit(Submit { target, mode, wait, script }: &Submit, python: &Python) -> Result<(), Error> {
    let verb = if *wait { "run" } else { "submit" };
    Err(driver(python, verb, target)?.envs(environment_of(mode)).args(script).exec()).at(&python.executable)
}

pub fn wait(Wait { job, target }: &Wait, python: &Python) -> Result<(), Error> {
    Err(driver(python, "wait", target)?.arg(job.to_string()).exec()).at(&python.executable)
}

/// `work` has the kind and ID of each call, task or actor. A running script's call is a `script:NODE:PID:DRIVER`.
/// If the driver fails, it has said why, and this process exits.
pub fn stop(target: &Target, work: &[(&str, ObjectId)], python: &Python) -> Result<(), Error> {
    let lines: String = work.iter().map(|(kind, id)| format!("{kind} {id}\n")).collect();
    let mut child = driver(python, "stop", target)?.stdin(Stdio::piped()).spawn().at(&python.executable)?;
    _ = child.stdin.take().map(|mut input| input.write_all(lines.as_bytes()));
    let status = child.wait().at(&python.executable)?;
    if status.success() { Ok(()) } else { process::exit(status.code().unwrap_or(1)) }
}

/// Ends the programs that the job of this driver has left running. Returns whether there were any.
pub fn sweep(target: &Target, job: CallerId, python: &Python) -> Result<bool, Error> {
    ask(driver(python, "sweep", target)?.arg(job.to_string()), python).map(|answer| !answer.is_empty())
}

/// The drivers that the processes of this one's job have started.
pub fn children(target: &Target, job: CallerId, python: &Python) -> Result<Vec<CallerId>, Error> {
    let answer = ask(driver(python, "children", target)?.arg(job.to_string()), python)?;
    Ok(answer.split_whitespace().filter_map(|child| child.parse().ok()).collect())
}

/// By what the cluster has saved, since nodes forget at a restart what they have run.
pub fn is_job(target: &Target, id: ObjectId, python: &Python) -> Result<bool, Error> {
    ask(driver(python, "is-job", target)?.arg(id.to_string()), python).map(|answer| !answer.is_empty())
}

/// What a driver prints.
fn ask(command: &mut Command, python: &Python) -> Result<String, Error> {
    let output = command.stderr(Stdio::inherit()).output().at(&python.executable)?;
    if output.status.success() {
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    } else {
        process::exit(output.status.code().unwrap_or(1))
    }
}

fn environment_of(mode: &Mode) -> Option<(&'static str, &'static str)> {
    mode.run_ahead.then_some(("UPWELL_RUN_AHEAD", "1"))
}

fn driver(python: &Python, verb: &str, target: &Target) -> Result<Command, Error> {
    let mut command = python.command("upwell._commands.jobs");
    command.args([verb, &address_of(target)?]).envs(key_of(target));
    Ok(command)
}

fn address_of(target: &Target) -> Result<String, Error> {
    Ok(target.find()?.address().to_string())
}

fn key_of(target: &Target) -> Option<(&'static str, PathBuf)> {
    target.named_key_file().map(|path| (KEY_FILE_VARIABLE, path))
}
