//! How the command starts Python: never by `-m`, which would import from the working directory.

use std::{ffi::OsString, path::PathBuf, process::Command};

/// The interpreter that has the `upwell` package.
pub struct Python {
    pub executable: PathBuf,
    /// The package's `_launch/__init__.py`.
    pub launcher: PathBuf,
    /// Such as "3.12".
    pub version: String,
}

impl Python {
    pub(crate) fn command(&self, module: &str) -> Command {
        let mut command = Command::new(&self.executable);
        command.arg(&self.launcher).arg(module);
        command
    }

    /// `-u` also stops C's stdio from holding back output, which would be lost with a worker that is killed.
    pub(crate) fn unbuffered(&self, module: &str) -> [OsString; 4] {
        [(&self.executable).into(), "-u".into(), (&self.launcher).into(), module.into()]
    }
}
