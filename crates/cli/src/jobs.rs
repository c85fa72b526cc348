//! `upwell run`, `submit` and `wait`. All are drivers, so this process becomes the Python module that has them.

use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::{ffi::OsStrExt, fs::FileExt, process::CommandExt};
use std::process::{self, Command, Stdio};
use std::{fs::File, path::PathBuf, thread, time::Duration};

use rustix::fs::{MemfdFlags, memfd_create};
use serde_json::json;
use upwell_client::Viewing;
use upwell_link::{KEY_FILE_VARIABLE, boot, tls::Tls};
use upwell_protocol::jobs::{Claim, Entry, JobReport, Origin, Stream};
use upwell_protocol::{CallerId, ObjectId, UNIT};
use upwell_watch::{Line, admission::Scene, jobs as listed};

use crate::args::{Mode, Resume, Run, Submit, Wait};
use crate::error::{At, Error};
use crate::python::Python;
use crate::target::{ADDRESS_VARIABLE, Target};
use crate::watch;

/// `_commands/projects.py` reads it.
const OPTIONS_VARIABLE: &str = "UPWELL_SUBMIT_OPTIONS";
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
    let (own, id) = (boot::this_boot(), upwell_proc::boot_id().ok()?);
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

pub fn submit(args: &Submit, python: &Python) -> Result<(), Error> {
    let Submit {
        target, mode, wait, name, working_dir, exclude, env, linger_s, pause_on_error, module, script, ..
    } = args;
    if let Some(name) = name {
        refuse_if_taken(name, target)?;
    }
    let working_dir = working_dir.as_ref().map(|folder| folder.as_os_str().as_bytes());
    let linger_ms = match linger_s {
        Some(seconds) => seconds.is_finite().then_some((seconds * 1e3) as u64),
        None => Some(upwell_protocol::jobs::Description::UNTIL_RETENTION),
    };
    let runtime_env = match args.runtime_env_json.as_deref() {
        Some("-") => Some(io::read_to_string(io::stdin()).at("standard input".as_ref())?),
        given => given.map(str::to_owned),
    };
    let claim = claim_of(args);
    let scene = claim.is_some().then(|| Ok::<_, Error>(Scene::of(&mut watch::line(target)?)?)).transpose()?;
    let options = json!({
        "forecast": scene.zip(claim.as_ref()).and_then(|(scene, claim)| scene.forecast(claim)),
        "claim": claim.map(|Claim { resources, priority }| (resources.cpu, resources.gpus(), priority)),
        "name": name, "working_dir": working_dir, "excludes": exclude, "variables": env, "linger_ms": linger_ms,
        "pause_on_error": pause_on_error, "is_module": !module.is_empty(),
        "pip": args.pip, "runtime_env": runtime_env,
    });
    // Every user could read an argument, and a variable holds only 128 kB.
    let file = memfd_create("options", MemfdFlags::empty()).map(File::from).map_err(io::Error::from);
    let file = file.and_then(|file| file.write_all_at(options.to_string().as_bytes(), 0).map(|()| file));
    let file = file.at(&python.executable)?;
    let mut command = driver(python, if *wait { "run" } else { "submit" }, target)?;
    command.env(OPTIONS_VARIABLE, file.as_raw_fd().to_string()).envs(environment_of(mode));
    Err(command.args(module).args(script).exec()).at(&python.executable)
}

fn claim_of(Submit { cpus, gpus, priority, .. }: &Submit) -> Option<Claim> {
    let units = |amount: &Option<f64>| (amount.unwrap_or_default() * UNIT as f64).round() as i64;
    cpus.or(*gpus).map(|_| Claim::new(units(cpus), units(gpus), priority.unwrap_or_default()))
}

/// Of two jobs that are submitted at once, the second is refused by the cluster's registry of names.
fn refuse_if_taken(name: &str, target: &Target) -> Result<(), Error> {
    // If no node answers, the driver will say so.
    let (jobs, _) = watch::line(target).ok().and_then(|mut line| listed::list(&mut line).ok()).unwrap_or_default();
    let Some(job) = jobs.iter().find(|job| job.description.name.as_deref() == Some(name)) else { return Ok(()) };
    let first = if job.ending.is_none() { format!("`upwell stop {name}` and ") } else { String::new() };
    let cure = format!("{first}`upwell delete {name}`, which drops that job's output");
    Err(Error::NameTaken { name: name.into(), job: listed::summary(job), cure })
}

pub fn wait(Wait { job: text, expired, target }: &Wait, python: &Python) -> Result<(), Error> {
    let mut line = watch::line(target)?;
    let id = match (listed::find(&mut line, text), text.parse::<ObjectId>()) {
        (Ok(Some(job)), _) if job.is_readable && !expired => {
            return Err(driver(python, "wait", target)?.args([&job.id.to_string(), "listed"]).exec())
                .at(&python.executable);
        }
        (Ok(Some(job)), _) => return wait_by_output(&mut line, &job),
        // One of an earlier release is not listed, and a driver has more ways to reach a cluster.
        (_, Ok(id)) => id,
        (Ok(None), _) if text.parse::<CallerId>().is_ok() => return Err(Error::NotSubmitted(text.clone())),
        (Ok(None), _) => return Err(Error::NoSuchJob(text.clone())),
        (Err(error), _) => return Err(error.into()),
    };
    Err(driver(python, "wait", target)?.arg(id.to_string()).exec()).at(&python.executable)
}

pub fn resume(text: &str, args: &Resume, python: &Python) -> Result<(), Error> {
    let job = listed::find(&mut watch::line(&args.target)?, text)?.ok_or_else(|| Error::NoSuchJob(text.into()))?;
    if job.ending.is_some() {
        return Err(Error::NothingToResume(listed::summary(&job)));
    }
    let verbs = [(args.force, "force"), (args.reload, "reload"), (args.run.is_some(), "run"), (args.raise, "raise")];
    let verb = verbs.into_iter().find_map(|(is_asked, verb)| is_asked.then_some(verb)).unwrap_or("retry");
    let mut command = driver(python, "resume", &args.target)?;
    command.args([job.driver.to_string(), job.result.to_string()]).arg(verb);
    Err(command.args(&args.run).args(&args.working_dir).exec()).at(&python.executable)
}

/// For a job whose result has expired.
fn wait_by_output(line: &mut Line, job: &JobReport) -> Result<(), Error> {
    let job = watch::logs::read(line, job, true, |batch| {
        for Entry { stream, origin, bytes, .. } in batch.entries {
            _ = match (origin, stream) {
                (Origin::Script, Stream::Stdout) => io::stdout().write_all(&bytes).and_then(|()| io::stdout().flush()),
                (Origin::Script, Stream::Stderr) => io::stderr().write_all(&bytes),
                (Origin::Engine, _) => io::stderr().write_all(&[b"upwell: ", &bytes[..]].concat()),
                (Origin::Worker { .. }, _) => Ok(()),
            };
        }
        true
    })?;
    if let Some(mishap) = listed::mishap(&job) {
        eprintln!("upwell: {mishap}");
    }
    process::exit(listed::exit_status(&job).unwrap_or(1).into())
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
