//! What Python may ask of [`children`].

use std::ffi::OsString;
use std::io;

use pyo3::prelude::*;

use super::children;

#[pyclass(frozen, module = "upwell._native")]
pub struct ChildChanges;

#[pymethods]
impl ChildChanges {
    #[staticmethod]
    fn install(launch: Vec<OsString>) {
        children::install(launch);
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
    fn expect_displacement() {
        children::expect_displacement();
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
