//! What Python may ask of [`children`].

use std::ffi::OsString;
use std::io;
use std::path::PathBuf;

use pyo3::prelude::*;

use super::children::{self, maps};

/// What the listener is told of a change.
#[derive(Clone, Copy)]
pub enum News {
    /// A child waits to make it. For all that is known here, an earlier attempt may have made it or cannot have.
    Asked { may_be_repeat: bool },
    /// It has had its output snapshot or can have none, and is about to be made.
    Admitted,
}

#[pyclass(frozen, module = "upwell._native")]
pub struct ChildChanges;

#[pymethods]
impl ChildChanges {
    #[staticmethod]
    fn install(launch: Vec<OsString>, on_asked: Py<PyAny>, on_admitted: Py<PyAny>) {
        children::install(launch, move |news| {
            _ = Python::attach(|py| match news {
                News::Asked { may_be_repeat } => on_asked.call1(py, (may_be_repeat,)).is_ok(),
                News::Admitted => on_admitted.call0(py).is_ok(),
            })
        });
    }

    #[staticmethod]
    fn listen_for_change() {
        children::listen_for_change();
    }

    #[staticmethod]
    fn supervise() -> io::Result<()> {
        children::supervise()
    }

    #[staticmethod]
    fn settle_in() -> io::Result<()> {
        children::settle_in()
    }

    #[staticmethod]
    fn are_caught() -> bool {
        children::is_linked()
    }

    #[staticmethod]
    fn has_any() -> bool {
        children::has_changes()
    }

    #[staticmethod]
    fn has_lasting() -> bool {
        children::has_lasting_changes()
    }

    #[staticmethod]
    fn have_connected() -> bool {
        children::have_connected()
    }

    #[staticmethod]
    fn set_scratch_token(token: Option<u64>) {
        children::set_scratch_token(token);
    }

    #[staticmethod]
    fn expect_displacement() {
        children::expect_displacement();
    }

    #[staticmethod]
    fn expect_former_pids(pids: Vec<i32>, may_be_given: bool) {
        children::expect_former_pids(pids, may_be_given);
    }

    #[staticmethod]
    fn name_command(command: Option<u64>) {
        children::name_command(command);
    }

    #[staticmethod]
    fn take_touched(command: Option<u64>) -> Vec<(OsString, bool, Option<usize>)> {
        children::take_touched(command)
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct ChildMaps;

#[pymethods]
impl ChildMaps {
    #[staticmethod]
    fn announce_fork() {
        maps::announce_fork(false);
    }

    #[staticmethod]
    fn paths(has_retries: bool) -> Vec<OsString> {
        maps::paths(has_retries)
    }

    #[staticmethod]
    fn has_any_of(inodes: Vec<u64>) -> bool {
        maps::has_any_of(&inodes)
    }

    #[staticmethod]
    fn pass_input() {
        maps::pass_input();
    }

    #[staticmethod]
    fn publish() {
        maps::publish();
    }

    #[staticmethod]
    fn go_on(rebuilt: Vec<PathBuf>) -> io::Result<()> {
        maps::go_on(&rebuilt)
    }

    #[staticmethod]
    fn table() -> io::Result<Vec<u8>> {
        maps::table()
    }
}
