//! `upwell submit` and `upwell wait`. Both are drivers, so this process becomes the Python module that has them.

use std::os::unix::process::CommandExt;
use std::{path::Path, process::Command};

use crate::args::{Submit, Target, Wait};
use crate::cluster::Cluster;
use crate::error::{At, Error};

pub fn submit(Submit { target, wait, script }: &Submit, python: &Path) -> Result<(), Error> {
    let verb = if *wait { "run" } else { "submit" };
    Err(driver(python, verb, target)?.args(script).exec()).at(python)
}

pub fn wait(Wait { job, target }: &Wait, python: &Path) -> Result<(), Error> {
    Err(driver(python, "wait", target)?.arg(job.to_string()).exec()).at(python)
}

fn driver(python: &Path, verb: &str, target: &Target) -> Result<Command, Error> {
    let address = match &target.address {
        Some(address) => address.to_string(),
        None => Cluster::open(&target.folder.path()?)?.address().to_string(),
    };
    let mut command = Command::new(python);
    command.args(["-m", "upwell._jobs", verb, &address]);
    Ok(command)
}
