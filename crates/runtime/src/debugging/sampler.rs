//! Looks into a worker from outside, with py-spy. That works even on one that is stuck with the interpreter's lock.

use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

use upwell_protocol::debug::{Finding, MAX_PROFILE_S};

const PROGRAM: &str = "py-spy";

#[derive(Clone)]
pub struct Sampler {
    python: Option<PathBuf>,
}

impl Sampler {
    pub fn beside(python: Option<PathBuf>) -> Self {
        Sampler { python }
    }

    pub fn stack(&self, pid: u32, with_locals: bool) -> Finding {
        Ok(self.run("dump", pid, with_locals.then_some("--locals"))?.stdout.into())
    }

    pub fn profile(&self, pid: u32, seconds: u32, with_native: bool) -> Finding {
        // Native frames can be read only from a process that is paused for each sample.
        let mode = if with_native { "--native" } else { "--nonblocking" };
        let seconds = seconds.min(MAX_PROFILE_S).to_string();
        let output = self.run("record", pid, [mode, "--idle", "--duration", &seconds, "--output", "/dev/stderr"])?;
        Ok(output.stderr.into())
    }

    fn run<'a>(&self, verb: &str, pid: u32, flags: impl IntoIterator<Item = &'a str>) -> Result<Output, String> {
        let installed = self.python.as_ref().map(|python| python.with_file_name(PROGRAM)).filter(|it| it.exists());
        let mut command = Command::new(installed.unwrap_or(PROGRAM.into()));
        command.args([verb, "--pid", &pid.to_string()]).args(flags).env("RUST_LOG", "off").stdin(Stdio::null());
        match command.output() {
            Ok(output) if output.status.success() => Ok(output),
            Ok(output) => Err(format!("{PROGRAM} says: {}", String::from_utf8_lossy(&output.stderr).trim())),
            Err(error) => {
                Err(format!("{PROGRAM} cannot be run ({error}); run `pip install {PROGRAM}` on that machine"))
            }
        }
    }
}
