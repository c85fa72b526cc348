//! The *output gate*: a system call that could show something to the outside first waits until that can be recovered.
//!
//! As a rule that takes the log: the step's submission, and every input on the work item's input logs. A *draw* of
//! entropy by native code is in no input log, so a change that lasts, a send or a print waits for an output snapshot
//! instead.
//!
//! A call that is somebody else's to record still waits for all that the process has been told.

use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use upwell_client::{Error, Gate, Host, Recorder, Session, TaskContext, Worker};
use upwell_interpose::{Exemption, Output, Showing, Syscall};

use super::draws;
use crate::files::{self, output_snapshots};
use crate::inputs;

/// There has been one that neither an output snapshot nor an image is sure to hold.
static HAS_DRAWN: AtomicBool = AtomicBool::new(false);
/// No logged change has followed that yet.
static IS_DRAW_NEW: AtomicBool = AtomicBool::new(false);
/// Nor has a use of a socket.
static IS_DRAW_UNSENT: AtomicBool = AtomicBool::new(false);
/// Nor has a print.
static IS_DRAW_UNPRINTED: AtomicBool = AtomicBool::new(false);
static PASSED_FORKS: AtomicU32 = AtomicU32::new(0);

pub fn note_draw() {
    [&HAS_DRAWN, &IS_DRAW_NEW, &IS_DRAW_UNSENT, &IS_DRAW_UNPRINTED].iter().for_each(|flag| flag.store(true, SeqCst));
    output_snapshots::note_draw();
}

/// Gathers what the stubs and interception have seen.
pub fn look_for_draws() {
    let (is_nondeterministic, has_drawn) = draws::take();
    is_nondeterministic.then(|| super::IS_NOTED.store(true, SeqCst));
    (has_drawn | upwell_interpose::take_draw()).then(note_draw);
}

pub fn has_drawn() -> bool {
    look_for_draws();
    HAS_DRAWN.load(SeqCst)
}

/// If so, even a change that could be made twice needs a save.
pub fn has_new_draw() -> bool {
    look_for_draws();
    knows_of_new_draw()
}

pub fn knows_of_new_draw() -> bool {
    HAS_DRAWN.load(SeqCst) && IS_DRAW_NEW.load(SeqCst)
}

/// For a request, which may hold an address or an unrecorded time as well. Returns whether there is any such
/// nondeterminism.
pub fn take_nondeterminism_for_draw() -> bool {
    (super::is_noted() || super::spelling::has_spelt()).then(note_draw).is_some()
}

/// For whoever is about to save the process, or has no more need to.
pub fn take_draw() -> bool {
    has_drawn() && HAS_DRAWN.swap(false, SeqCst)
}

/// Whether a print needs an output snapshot, as a change would. What the user prints under `unrecorded` is meant to
/// differ.
pub fn take_draw_for_print() -> bool {
    has_drawn()
        && output_snapshots::gate().is_some()
        && !output_snapshots::is_unrecorded()
        && IS_DRAW_UNPRINTED.swap(false, SeqCst)
}

/// By the time of its system call, the interpreter has taken locks that an output snapshot needs. So it passes here
/// instead.
pub fn hold_pythons_fork() {
    let exemption = upwell_interpose::set_exemption(Exemption::None);
    upwell_interpose::set_exemption(exemption);
    if upwell_interpose::is_up() && !upwell_interpose::is_claimed() && exemption <= Exemption::Inputs {
        hold(&Syscall { number: libc::SYS_clone3, arguments: [0; 6], caller: 1, is_claimed: false }, Output::Lasting);
        PASSED_FORKS.fetch_add(1, SeqCst);
    }
}

/// For a call that nothing logs.
pub fn hold(call: &Syscall, output: Output) {
    let is_c_librarys_fork = call.caller == 0 && output == Output::Lasting;
    if is_c_librarys_fork && PASSED_FORKS.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1)).is_ok() {
        return;
    }
    let Some(session) = inputs::session().filter(|_| upwell_interpose::may_use_engine()) else { return };
    // Every process that went on from an output snapshot just here would end at once.
    if signals_itself(call) && Gate(session).is_armed() {
        return;
    }
    let may_take_output_snapshot = !upwell_interpose::is_in_handler();
    may_take_output_snapshot.then(|| super::servers::hold(call));
    let may_send_draw =
        output == Output::Message && may_take_output_snapshot && has_drawn() && IS_DRAW_UNSENT.load(SeqCst);
    if may_send_draw && uses_connection(call) && IS_DRAW_UNSENT.swap(false, SeqCst) {
        files::cover_send();
    }
    if output == Output::Print && may_take_output_snapshot && take_draw_for_print() {
        files::cover_send();
    }
    if output == Output::Lasting && may_take_output_snapshot && has_drawn() && !output_snapshots::is_unrecorded() {
        begin_output_snapshots();
    }
    if output == Output::Lasting && may_take_output_snapshot && take_draw() && !files::cover_draw() {
        HAS_DRAWN.store(true, SeqCst);
    }
    // An earlier output snapshot would have the exchange made again.
    if may_take_output_snapshot
        && call.number == libc::SYS_close
        && output_snapshots::has_begun()
        && uses_connection(call)
    {
        _ = Gate(session).want_output_snapshot();
    }
    // Libraries read clocks between any two calls, and these show nothing of them for good.
    if output == Output::Message && Worker(session).has_news_for_lone_node() && uses_connection(call) {
        Worker(session).send_news();
    }
    await_saved_past(session, output != Output::Repeatable);
}

/// For every call that others could notice, after any other wait.
pub fn hold_for_lead(showing: Showing) {
    let Some(session) = inputs::session() else { return };
    let worker = Worker(session);
    if !upwell_interpose::may_use_engine() {
        return worker.catch_up_in_handler();
    }
    if showing != Showing::Early {
        inputs::await_nodes_appends();
    }
    if matches!(showing, Showing::Print | Showing::Send) && worker.has_news_for_lone_node() {
        worker.send_news();
    }
    // A thread that an output snapshot may wait for would wait for itself, and a handler cannot give up the
    // interpreter.
    let is_saving = upwell_client::is_checkpointing() || files::loans::has_permit();
    if !is_saving && !upwell_interpose::is_in_handler() {
        worker.await_output_snapshot_for_lead(&output_snapshots::InSyscall, showing != Showing::Print);
    }
    match showing {
        Showing::Early => {}
        _ if upwell_client::is_checkpointing() => worker.catch_up(),
        Showing::Change => worker.catch_up(),
        Showing::Print => worker.catch_up_with_inputs(),
        Showing::Send => await_saved_past(session, true),
    }
    worker.catch_up_ahead();
}

fn await_saved_past(session: &Session, with_native_clocks: bool) {
    if Worker(session).has_unsaved_past(with_native_clocks) {
        // A handler cannot give up the interpreter, which an output snapshot would need.
        let may_take_output_snapshot = !upwell_interpose::is_in_handler();
        (!may_take_output_snapshot).then(|| Gate(session).leave_behind());
        if may_take_output_snapshot || !Recorder(Some(session)).awaits_output_snapshot() {
            Worker(session).await_saved_past(&output_snapshots::InSyscall);
        }
    }
}

fn uses_connection(call: &Syscall) -> bool {
    // SAFETY: it is only described, and a number that is not open has that fail.
    let status = || rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw((call.arguments[0] as i32).max(0)) });
    !super::servers::IS_EXEMPTED.load(SeqCst) && status().is_ok_and(|it| it.st_mode & libc::S_IFMT == libc::S_IFSOCK)
}

fn signals_itself(call: &Syscall) -> bool {
    [libc::SYS_kill, libc::SYS_tgkill].contains(&call.number) && call.arguments[0] as u32 == std::process::id()
}

/// Ahead of the save of a change that is logged. After a draw, that save is made to take an output snapshot along.
pub fn prepare_logged_change(host: Option<&impl Host>) -> Result<(), Error> {
    let Some(session) = inputs::session().filter(|_| !upwell_interpose::is_in_handler()) else { return Ok(()) };
    if has_drawn() && Recorder(Some(session)).is_recording() {
        IS_DRAW_NEW.store(false, SeqCst);
        doubt_new_change(host)?;
        begin_output_snapshots();
    }
    Ok(())
}

/// For a draw that has yet to be taken, since whether the work item may have output snapshots can depend on that.
fn begin_output_snapshots() {
    (output_snapshots::is_possible() && !output_snapshots::has_begun())
        .then(|| output_snapshots::without_interpreter(output_snapshots::begin));
}

/// A replay that comes to a new change while logged ones lie ahead of it has gone another way, so it has its node turn
/// to any output snapshot in reserve. With a `host` it waits to hear that there is none, as a save does not in a
/// finished call.
pub fn doubt_new_change(host: Option<&impl Host>) -> Result<(), Error> {
    let Some(session) = inputs::session().filter(|_| !upwell_interpose::is_in_handler()) else { return Ok(()) };
    let may_turn = Recorder(Some(session)).has_changes_ahead() && !super::Nondeterminism::must_read_afresh();
    // Once this process has sent an output snapshot, any reserve is its own.
    if may_turn && !Gate(session).has_chain() && TaskContext(session).report_doubt().is_ok() {
        host.map_or(Ok(()), |host| session.flush(host))?;
    }
    Ok(())
}
