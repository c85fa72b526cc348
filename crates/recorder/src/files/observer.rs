//! Is shown each of a worker's system calls on files, if interception is up.

use upwell_client::unsynced;
use upwell_interpose::{Effect, Exemption, Observer, Syscall, Verdict, set_exemption};

use super::calls::{self, ByDescriptor, ByPath, PathArgument};
use super::notes::{self, Act};
use super::{
    covered, deferred, displaced, former_inodes, held, lending, locks, lost, mapped, native, opened, protected,
    reservations, unlogged,
};

pub struct Files;

impl Observer for Files {
    fn before(&self, call: &Syscall) -> Verdict {
        let is_stand_ins = is_stand_ins(call);
        await_nodes_appends(call, is_stand_ins);
        if is_sync(call)
            && !upwell_client::is_checkpointing()
            && let Some(errno) = unsynced::take_error(call.arguments[0] as i32)
        {
            return Verdict::Answer(-i64::from(errno));
        }
        if let Some(result) = (!call.is_claimed).then(|| deferred::go_ahead_of(call)).flatten() {
            return Verdict::Answer(result);
        }
        (!call.is_claimed).then(|| super::read_back::go_ahead_of(call));
        if let Some(result) = is_stand_ins.then(|| super::journals::handle(call)).flatten() {
            return Verdict::Answer(result);
        }
        (!is_stand_ins).then(|| super::transactions::note(call));
        let by_path = calls::by_path(call);
        let unnamed = by_path
            .filter(|(kind, _)| matches!(kind, ByPath::Remove | ByPath::Move) && !upwell_interpose::is_in_handler());
        let _doomed = unnamed.and_then(|(_, arguments)| arguments.last()?.absolute(call)).map(held::Doomed::begin);
        (!is_stand_ins).then(|| unlogged::handle_question(call));
        (!is_stand_ins).then(|| lost::require_for_listing(call));
        let result = match by_path {
            None => handle_descriptor(call, is_stand_ins),
            Some((ByPath::Ask { .. }, _)) if is_stand_ins => (pass_gate_early(call), handle_unlogged(call)).1,
            Some(_) if is_stand_ins => handle_unlogged(call),
            Some((_, arguments)) if arguments.iter().all(|it| is_machines(call, *it)) => None,
            Some((kind, arguments)) => handle_path(call, kind, arguments),
        };
        (result == Some(0)).then(|| former_inodes::correct(call));
        result.or_else(|| covered::make_behind_barrier(call)).map_or(Verdict::Unknown, Verdict::Answer)
    }

    fn minds_wait(&self, call: &Syscall) -> bool {
        lending::is_due(call)
    }

    fn before_wait(&self) {
        lending::lend();
    }

    fn handle_prompt(&self) {
        super::loans::has_interpreter().then(lending::lend);
    }

    fn wants_result(&self, call: &Syscall) -> bool {
        protected::makes_map(call)
            || (is_sync(call) && upwell_client::is_checkpointing())
            || former_inodes::status_of(call).is_some()
            || (locks::is_taking(call) && !upwell_interpose::is_in_handler())
    }

    fn after(&self, call: &Syscall, result: i64) -> i64 {
        if is_sync(call) {
            (result < 0).then(|| unsynced::keep_error(call.arguments[0] as i32, -result as i32));
            return result;
        }
        if protected::makes_map(call) {
            protected::note_map(call, result);
            return result;
        }
        if former_inodes::status_of(call).is_some() {
            (result == 0).then(|| former_inodes::correct(call));
            return result;
        }
        locks::handle_result(call, result, (!is_stand_ins(call)).then(|| native::token_of(call.arguments[0] as i32)))
    }
}

fn is_sync(call: &Syscall) -> bool {
    [libc::SYS_fsync, libc::SYS_fdatasync].contains(&call.number) && !upwell_interpose::is_in_handler()
}

/// Ahead of a call that could find them missing. A stand-in asks for a descriptor's status at each append.
fn await_nodes_appends(call: &Syscall, is_stand_ins: bool) {
    let descriptor = call.arguments[if call.number == libc::SYS_mmap { 4 } else { 0 }] as i32;
    let may_show = || match (calls::by_path(call), calls::by_descriptor(call)) {
        (Some((_, arguments)), _) => !arguments.iter().all(|it| is_machines(call, *it) || it.is_installed(call)),
        (None, ByDescriptor::Ask { output: Some(_) }) if is_stand_ins => false,
        (None, _) => descriptor >= 0 && !upwell_interpose::is_accounted_for(descriptor),
    };
    if upwell_client::Recorder::has_deferred_appends() && upwell_interpose::may_use_engine() && may_show() {
        crate::inputs::await_nodes_appends();
    }
}

fn is_stand_ins(call: &Syscall) -> bool {
    let exemption = set_exemption(Exemption::None);
    set_exemption(exemption);
    call.is_claimed || exemption != Exemption::None
}

/// For a look at a file. A process that went on from an output snapshot between that and an unrecorded change would
/// make the change again, though it is meant only for a file that is missing.
fn pass_gate_early(call: &Syscall) {
    if !call.is_claimed && super::output_snapshots::is_unrecorded() && super::output_snapshots::has_begun() {
        crate::nondeterminism::output_gate::hold(call, upwell_interpose::Output::Lasting);
    }
}

fn handle_descriptor(call: &Syscall, is_stand_ins: bool) -> Option<i64> {
    note_map(call);
    let kind = calls::by_descriptor(call);
    let needs_locks = matches!(kind, ByDescriptor::Write | ByDescriptor::Change | ByDescriptor::Lock { .. });
    (needs_locks && !call.is_claimed).then(held::await_locks);
    let is_write = kind == ByDescriptor::Write && !call.is_claimed;
    let refusal = is_write.then(|| native::confirm_attempt(call.arguments[0] as i32)).flatten();
    let released = locks::begin_release(call);
    let is_logged = !released.is_empty() && native::token_of(call.arguments[0] as i32) != 0;
    let result = refusal.or_else(|| native::handle_descriptor(call, is_stand_ins));
    calls::source_of(call).filter(|_| result.is_none() && !is_stand_ins).map(unlogged::handle_read);
    if kind == ByDescriptor::Close && !released.is_empty() {
        return Some(locks::close(call, &released, is_logged));
    }
    let result = result.or_else(|| handle_unlogged(call));
    let give_up = || result.unwrap_or_else(|| (upwell_interpose::note(call), calls::perform(call)).1);
    if released.is_empty() { result } else { Some(reservations::end_release(&released, give_up)) }
}

/// A writable one is saved as it is stored to. Output snapshots would have to carry a large file of the work item's
/// own.
fn note_map(call: &Syscall) -> Option<()> {
    let descriptor = call.arguments[4] as i32;
    let is_read = call.number == libc::SYS_mmap && !call.is_claimed && call.effect() == Effect::Input;
    let is_users = !upwell_interpose::is_accounted_for(descriptor) || upwell_interpose::is_rewritten(descriptor);
    (is_read && is_users).then_some(())?;
    let path = std::fs::read_link(opened::link_to(descriptor)).ok()?;
    native::is_for_input_log(&path).then_some(())?;
    let is_due = !upwell_interpose::is_unknown(descriptor) || !super::is_own(&path);
    mapped::note_read_map(path, is_due)
}

fn handle_unlogged(call: &Syscall) -> Option<i64> {
    let under_claim = || {
        if !call.is_claimed {
            crate::nondeterminism::output_gate::hold(call, upwell_interpose::Output::Lasting);
            upwell_interpose::note(call);
        }
        calls::perform(call)
    };
    let covered = (!call.is_claimed).then(|| covered::handle(call)).flatten();
    covered.or_else(|| crate::claims::is_claimed(call).then(under_claim))
}

/// The C library opens such files with its allocator's lock held, so nothing that allocates or locks may come before
/// this.
fn is_machines(call: &Syscall, argument: PathArgument) -> bool {
    let mut buffer = [0; libc::PATH_MAX as usize];
    argument.read(call, &mut buffer).is_some_and(|path| {
        [&b"/proc/sys/"[..], b"/sys/", b"/proc/self/maps", b"/proc/stat", b"/proc/meminfo", b"/etc/"]
            .iter()
            .any(|start| path.to_bytes().starts_with(start))
    })
}

fn handle_path(given: &Syscall, kind: ByPath, arguments: &[PathArgument]) -> Option<i64> {
    let (mut call, mut places) = (*given, [None, None]);
    if matches!(kind, ByPath::Open { flags } if flags & libc::O_TRUNC != 0) {
        native::spare_anothers(given, arguments[0]);
    }
    if matches!(kind, ByPath::Open { flags } if flags & !libc::O_CLOEXEC == libc::O_RDWR | libc::O_CREAT | libc::O_EXCL)
        && arguments[0].absolute(given).is_some_and(|path| native::is_for_input_log(&path))
    {
        crate::nondeterminism::output_gate::note_draw(); // `mkstemp` makes its name of an address.
    }
    if displaced::has_any() {
        for (argument, place) in arguments.iter().zip(&mut places) {
            *place = argument.absolute(given).and_then(displaced::find).map(|it| calls::c_string(&it));
            place.as_ref().inspect(|place| call.arguments[argument.path] = place.as_ptr().expose_provenance());
        }
    }
    note_ownership(&call, kind, arguments);
    if matches!(kind, ByPath::Open { flags } if flags & libc::O_ACCMODE != libc::O_RDONLY) && mapped::has_read_maps() {
        arguments[0].absolute(&call).and_then(|path| mapped::note_change(&path));
    }
    let losing = arguments.last().filter(|_| matches!(kind, ByPath::Remove | ByPath::Move));
    let _doomed = losing.and_then(|it| protected::doom(&it.absolute(&call)?)).inspect(|_| covered::cover_past());
    let is_redirected = places.iter().any(Option::is_some);
    native::handle_path(&call, kind, arguments)
        .or_else(|| {
            lost::has_any().then(|| arguments[0].absolute(&call).map(|path| lost::require_for_path(kind, &path)));
            handle_unlogged(&call)
        })
        .or_else(|| match kind {
            ByPath::Open { flags } if !arguments[0].is_installed(&call) => {
                unlogged::open(&call, &arguments[0].absolute(&call)?, flags)
            }
            ByPath::Ask { .. } if !arguments[0].is_installed(&call) => {
                unlogged::handle_status(&arguments[0].absolute(&call)?)
            }
            _ => None,
        })
        .or_else(|| is_redirected.then(|| (upwell_interpose::note(given), calls::perform(&call)).1))
}

fn note_ownership(call: &Syscall, kind: ByPath, arguments: &[PathArgument]) -> Option<()> {
    let is_change = match kind {
        ByPath::Open { flags } => flags & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) != 0,
        ByPath::Move | ByPath::Make | ByPath::Remove => true,
        ByPath::Ask { .. } | ByPath::Other => false,
    };
    let [first, last] = &mut is_change.then_some([[0; libc::PATH_MAX as usize]; 2])?;
    let name = |argument: &PathArgument, buffer| Some((argument.folder_in(call), argument.read(call, buffer)?));
    let (source, target) = (name(arguments.first()?, first)?, name(arguments.last()?, last)?);
    match kind {
        ByPath::Open { flags } => notes::note_open(target, flags),
        ByPath::Move => notes::note(&[(Act::Move, source), (Act::Move, target)]),
        ByPath::Make if !notes::exists(target) => notes::note(&[(Act::Make, target)]),
        _ => notes::note(&[(Act::Write, target)]),
    }
}
