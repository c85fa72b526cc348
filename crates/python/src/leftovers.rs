//! A worker's side of [`upwell_link::leftovers`].

use pyo3::prelude::*;
use rustix::process::{Pid, Signal, getpgrp, getpid, kill_current_process_group, set_parent_process_death_signal};
use upwell_link::leftovers::{self, Mark, Spared};

#[pyclass(module = "upwell._native", frozen)]
pub struct Leftovers;

#[pymethods]
impl Leftovers {
    #[staticmethod]
    fn begin_worker() {
        Mark::draw().wear();
    }

    #[staticmethod]
    fn worker() -> u64 {
        Mark::own().map_or(0, |mark| mark.for_command(0).0)
    }

    #[staticmethod]
    fn begin_command(number: u64) {
        Mark::own().into_iter().for_each(|mark| mark.for_command(number).wear());
    }

    #[staticmethod]
    fn release_command(number: u64) {
        leftovers::release(getpid(), Spared::Command(number));
    }

    #[staticmethod]
    fn release_as(number: u64, name: u64) {
        leftovers::release_as(number, name);
    }

    #[staticmethod]
    fn end_named(name: u64) {
        leftovers::end_named(name);
    }

    #[staticmethod]
    fn release_set_apart() {
        leftovers::release(getpid(), Spared::SetApart);
    }

    #[staticmethod]
    pub fn release_all_but(commands: Vec<u64>) {
        leftovers::release(getpid(), Spared::AllBut(&commands));
    }

    #[staticmethod]
    fn release_orphans_but(commands: Vec<u64>) {
        leftovers::release(getpid(), Spared::OrphansBut(&commands));
    }

    #[staticmethod]
    fn reaped_faults() -> i64 {
        upwell_snapshot::faults_of_other_children()
    }

    #[staticmethod]
    fn is_tree_whole() -> bool {
        upwell_interpose::exempt(leftovers::is_tree_whole)
    }

    #[staticmethod]
    fn mark_restored(known_pid: i32, number: u64) {
        let present = upwell_snapshot::ids::renamed().find(|(known, _)| *known == known_pid);
        present
            .and_then(|(_, present)| Pid::from_raw(present))
            .inspect(|child| leftovers::mark_command(*child, number));
    }

    #[staticmethod]
    fn release_restored() {
        upwell_interpose::exempt(upwell_snapshot::release_children);
    }

    #[staticmethod]
    fn sweep() {
        leftovers::sweep(None);
    }

    #[staticmethod]
    fn outlive_parent() -> std::io::Result<()> {
        Ok(set_parent_process_death_signal(Some(Signal::POWER))?)
    }

    #[staticmethod]
    fn end_group() {
        leftovers::sweep(Some(getpgrp()));
        _ = kill_current_process_group(Signal::KILL);
    }
}
