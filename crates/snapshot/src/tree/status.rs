//! What `/proc` says of another process.

use std::ffi::CString;
use std::{fs, io};

use upwell_proc::Stat;
pub use upwell_proc::text_of;

use crate::sys;

pub struct Status {
    pub id: i32,
    pub parent: i32,
    pub group: i32,
    pub session: i32,
    pub niceness: i32,
    pub started_ticks: u64,
    /// Whether its parent is told of its end. Nobody is of an image's writer, or of a frozen copy.
    pub is_seen: bool,
    /// As `wait` would give it, once it has ended.
    pub ending: Option<i32>,
    pub stat: Stat,
}

impl Status {
    pub fn of(id: i32) -> io::Result<Self> {
        let stat = Stat::of(id)?;
        let [parent, group, session, niceness, signal, ending] =
            [4, 5, 6, 19, 38, 52].map(|number| stat.field(number) as i32);
        let (started_ticks, ending) = (stat.started_ticks(), stat.is_gone().then_some(ending));
        Ok(Status { id, parent, group, session, niceness, started_ticks, is_seen: signal != 0, ending, stat })
    }
}

/// The entries of a folder of its, such as `task`.
pub fn numbers_in(id: i32, folder: &str) -> io::Result<Vec<i32>> {
    let mut numbers = Vec::new();
    sys::for_each_number(&CString::new(format!("/proc/{id}/{folder}"))?, |number, _| numbers.push(number))?;
    Ok(numbers)
}

/// The list is whole only while the parent is stopped.
pub fn children_of(id: i32) -> io::Result<Vec<Status>> {
    let mut children = Vec::new();
    for thread in numbers_in(id, "task")? {
        for child in fs::read_to_string(format!("/proc/{id}/task/{thread}/children"))?.split_whitespace() {
            children.push(Status::of(child.parse().map_err(io::Error::other)?)?);
        }
    }
    Ok(children)
}
