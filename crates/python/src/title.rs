//! A worker's title, as `ps` and `top -c` show it.
//!
//! A node gives its workers a last argument of spaces, and the title is written over that. The kernel reads it from
//! there when somebody asks, so a change costs a short copy and no system call.

use std::{fs, thread::ThreadId};

use parking_lot::Mutex;
use upwell_client::Order;
use upwell_protocol::Kind;

const IDLE: &str = "idle";

static TITLE: Mutex<Option<Title>> = Mutex::new(None);

struct Title {
    room: &'static mut [u8],
    actor: Option<String>,
    /// A task that is blocked lends its process to others, and the latest is shown.
    running: Vec<(ThreadId, String)>,
}

pub fn begin() {
    *TITLE.lock() = room().map(|room| Title { room, actor: None, running: Vec::new() });
}

fn room() -> Option<&'static mut [u8]> {
    let (arguments, stat) = (fs::read("/proc/self/cmdline").ok()?, upwell_proc::Stat::of("self").ok()?);
    let last = arguments.strip_suffix(b"\0")?.rsplit(|byte| *byte == 0).next()?;
    let start = stat.arguments_end().checked_sub(last.len() + 1).filter(|_| last.iter().all(|byte| *byte == b' '))?;
    // SAFETY: the arguments are on the main thread's stack for the life of the process, and Python has made its own
    // copy.
    Some(unsafe { std::slice::from_raw_parts_mut(std::ptr::with_exposed_provenance_mut(start), last.len()) })
}

/// The calling thread has taken this order or, with `None`, is about to wait for one.
pub fn follow(order: Option<&Order>) {
    let Some(title) = &mut *TITLE.lock() else { return };
    let me = std::thread::current().id();
    title.running.retain(|(thread, _)| *thread != me);
    if let Some(spec) = order.and_then(Order::spec).filter(|spec| matches!(spec.kind, Kind::Actor(..))) {
        title.actor = Some(spec.label.clone());
    } else if let Some(Order::Run(run, _)) = order {
        title.running.push((me, run.spec.label.clone()));
    }
    let parts = match (title.actor.as_deref(), title.running.last()) {
        (Some(class), Some((_, call))) => [class, ".", call],
        (Some(class), None) => [class, "", ""],
        (None, task) => [task.map_or(IDLE, |(_, task)| task), "", ""],
    };
    let mut rest = &mut *title.room;
    for part in parts {
        let (written, more) = rest.split_at_mut(part.len().min(rest.len()));
        written.copy_from_slice(&part.as_bytes()[..written.len()]);
        rest = more;
    }
    rest.fill(b' ');
}
