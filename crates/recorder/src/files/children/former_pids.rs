//! A command may be given the PID that its worker had before a recovery. That stands for the worker, unless some process
//! has it now. It may then mean either, so no call is made by it.

use std::path::{Path, PathBuf};
use std::sync::MutexGuard;

use upwell_interpose::Global;
use upwell_link::supervisor::{Answer, HeldCall};

use super::calls;

/// Those that a replay has been told. The ones of the processes that this is an image of are known anyway.
static TOLD: Global<Vec<i32>> = Global::new(Vec::new);

pub fn told() -> MutexGuard<'static, Vec<i32>> {
    TOLD.lock()
}

#[derive(PartialEq)]
enum Meaning {
    Itself,
    Present(i32),
    Either,
}

fn meaning_of(pid: i32) -> Meaning {
    let (own, mut present) = (std::process::id() as i32, pid as usize);
    crate::nondeterminism::former_pids::translate_pid(&mut present);
    let present = if told().contains(&pid) { own } else { present as i32 };
    match present {
        _ if present == pid => Meaning::Itself,
        _ if upwell_proc::Stat::of(pid).map_or(true, |it| it.has_ended()) => Meaning::Present(present),
        _ if upwell_link::leftovers::is_descendant(pid) => Meaning::Itself,
        _ => Meaning::Either,
    }
}

/// Each argument that is a PID, by its place. A `kill` names the group that a process leads by the negative of that.
fn meanings_in(call: HeldCall) -> impl Iterator<Item = (usize, Meaning)> {
    let meaning = move |id: i32| match id {
        // A restored child may have had this ID, which only a `kill` is likely to mean it by.
        1.. if id as u32 != std::process::id() || call.number == libc::SYS_kill => meaning_of(id),
        ..-1 if call.number == libc::SYS_kill => match meaning_of(id.saturating_neg()) {
            Meaning::Present(leader) => Meaning::Present(-leader),
            other => other,
        },
        _ => Meaning::Itself,
    };
    calls::processes_in(&call).map(move |place| (place, meaning(call.arguments[place] as i32)))
}

/// The call with the present PID in it.
pub fn translated(mut call: HeldCall) -> HeldCall {
    for (place, meaning) in meanings_in(call) {
        if let Meaning::Present(pid) = meaning {
            call.arguments[place] = pid as usize;
        }
    }
    call
}

/// For a call that has a former PID. It is made here, if at all.
pub fn answer(call: &HeldCall) -> Option<Answer> {
    let former = Vec::from_iter(meanings_in(*call).map(|it| it.1).filter(|it| *it != Meaning::Itself));
    let perform = || (!former.contains(&Meaning::Either)).then(|| calls::perform_by_process(&translated(*call)))?;
    (!former.is_empty()).then(|| perform().unwrap_or(Answer::Return(-libc::EPERM as i64)))
}

/// For what is under `/proc`.
pub fn present_path(path: &Path) -> Option<PathBuf> {
    let mut names = path.strip_prefix("/proc").ok()?.iter();
    let Meaning::Present(pid) = meaning_of(names.next()?.to_str()?.parse().ok()?) else { return None };
    Some(Path::new("/proc").join(pid.to_string()).components().map(|it| it.as_os_str()).chain(names).collect())
}
