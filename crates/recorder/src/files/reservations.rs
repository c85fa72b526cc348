//! A lock dies with its holder, but a recovery needs the file as that left it. So once the log or a checkpoint counts
//! on an exclusive lock of native code's, an attribute of the file *reserves* that for the work item.
//!
//! A worker that is given a lock which another work item has reserved knows that its holder has died. It lets go again,
//! until that work item is back or has ended for good.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::{AsRawFd, RawFd};
use std::path::Path;
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{XattrFlags, fgetxattr, flistxattr, flistxattr_query, fremovexattr, fsetxattr};
use upwell_client::{Plain, Recorder, Worker};
use upwell_interpose::Global;
use upwell_protocol::ObjectId;

use super::input_log::InputLog;
use super::{held, opened, output_snapshots, repeats, sessions};

const PREFIX: &str = "user.upwell.lock.";
const MAX_NAMES_BYTES: usize = 64 << 10;
/// A holder that is alive ends its reservation within a save of letting go, so nobody need be asked at once.
const QUIET_WAIT: Duration = Duration::from_millis(200);

const ROUND: Duration = Duration::from_secs(1);
const NOTABLE_WAIT: Duration = Duration::from_secs(10);
/// On one machine's own disk the request then fails, since the holder may have gone on elsewhere with a copy.
const LOCAL_TIMEOUT: Duration = Duration::from_secs(300);

/// What a lock covers.
#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    /// By `flock`.
    File,
    Bytes {
        start: u64,
        end: u64,
    },
    Mutex {
        offset: u64,
    },
}

impl Scope {
    pub fn overlaps(self, other: Scope) -> bool {
        match (self, other) {
            (Scope::Bytes { start, end }, Scope::Bytes { start: from, end: to }) => start < to && from < end,
            _ => self == other,
        }
    }

    fn name(self) -> String {
        match self {
            Scope::File => format!("{PREFIX}file"),
            Scope::Bytes { start, end } => format!("{PREFIX}bytes.{start}.{end}"),
            Scope::Mutex { offset } => format!("{PREFIX}mutex.{offset}"),
        }
    }

    fn named(name: &[u8]) -> Option<Self> {
        Some(match Vec::from_iter(str::from_utf8(name).ok()?.strip_prefix(PREFIX)?.split('.'))[..] {
            ["file"] => Scope::File,
            ["bytes", start, end] => Scope::Bytes { start: start.parse().ok()?, end: end.parse().ok()? },
            ["mutex", offset] => Scope::Mutex { offset: offset.parse().ok()? },
            _ => return None,
        })
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Reservation {
    work_item: ObjectId,
    /// It is void once this actor has died, or this result is there.
    until: ObjectId,
    /// The token of the session whose lock it is, if that is in an input log.
    session: u64,
}

impl Reservation {
    fn read(descriptor: RawFd, scope: Scope) -> Option<Self> {
        let mut bytes = [0; 2 * (ObjectId::BYTES + size_of::<u64>())];
        (fgetxattr(opened::borrow(descriptor), scope.name(), &mut bytes).ok()? == bytes.len()).then_some(())?;
        let (&[work_item, until], rest) = bytes.as_chunks() else { return None };
        let (&[session, inode], _) = rest.as_chunks() else { return None };
        let [work_item, until] = [work_item, until].map(ObjectId::from_bytes);
        (inode == inode_of(descriptor)).then_some(Reservation {
            work_item,
            until,
            session: u64::from_le_bytes(session),
        })
    }

    fn write(self, descriptor: RawFd, scope: Scope) {
        let bytes = [
            &self.work_item.to_bytes()[..],
            &self.until.to_bytes(),
            &self.session.to_le_bytes(),
            &inode_of(descriptor),
        ]
        .concat();
        _ = fsetxattr(opened::borrow(descriptor), scope.name(), &bytes, XattrFlags::empty());
    }

    /// Unless another has taken its place.
    fn remove(self, descriptor: RawFd, scope: Scope) {
        if Reservation::read(descriptor, scope).is_some_and(|it| it.work_item == self.work_item) {
            _ = fremovexattr(opened::borrow(descriptor), scope.name());
        }
    }

    /// It allocates only for a file that has attributes.
    fn all_on(descriptor: RawFd) -> Vec<(Scope, Self)> {
        let file = opened::borrow(descriptor);
        let mut names = vec![0; if flistxattr_query(file).unwrap_or(0) > 0 { MAX_NAMES_BYTES } else { 0 }];
        let length = if names.is_empty() { 0 } else { flistxattr(file, &mut names[..]).unwrap_or(0) };
        let scopes = names[..length].split(|byte| *byte == 0).filter_map(Scope::named);
        scopes.filter_map(|scope| Some((scope, Reservation::read(descriptor, scope)?))).collect()
    }
}

/// A copy of a file may have its attributes.
fn inode_of(descriptor: RawFd) -> [u8; 8] {
    rustix::fs::fstat(opened::borrow(descriptor)).map_or(0, |it| it.st_ino).to_le_bytes()
}

/// An exclusive one that this process holds.
#[derive(Clone, Copy)]
pub struct Lock {
    number: u64,
    pub descriptor: RawFd,
    pub scope: Scope,
    session: u64,
    reservation: Option<Reservation>,
    /// An output snapshot or an image has been taken since it was locked.
    is_captured: bool,
    is_being_released: bool,
}

impl Lock {
    pub fn is_reserved(&self) -> bool {
        self.reservation.is_some()
    }
}

static LOCKS: Global<Vec<Lock>> = Global::new(Vec::new);
static HAS_LOCKS: AtomicBool = AtomicBool::new(false);

fn locks() -> MutexGuard<'static, Vec<Lock>> {
    LOCKS.lock()
}

pub fn has_locks() -> bool {
    HAS_LOCKS.load(SeqCst)
}

fn own_actor() -> Option<ObjectId> {
    Worker(crate::inputs::session()?).own_actor()
}

pub fn own_work_item() -> Option<ObjectId> {
    own_actor().or_else(|| Some(InputLog::of_running_steps().first()?.step.result(0)))
}

pub fn add(descriptor: RawFd, scope: Scope, session: u64) {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    let (number, mut locks) = (COUNT.fetch_add(1, SeqCst), locks());
    if !locks.iter().any(|it| (it.descriptor, it.scope) == (descriptor, scope) && !it.is_being_released) {
        locks.push(Lock {
            number,
            descriptor,
            scope,
            session,
            reservation: None,
            is_captured: false,
            is_being_released: false,
        });
    }
    HAS_LOCKS.store(true, SeqCst);
    drop(locks);
    held::is_output_snapshot_under_way().then(reserve_for_work_item);
}

/// Ahead of a save of the calling thread's input log. An actor's call may never be run again, so these end with that.
pub fn reserve_for_step() {
    if let Some(input_log) = has_locks().then(InputLog::of_this_thread).flatten() {
        let until = own_actor().filter(|actor| actor.task == input_log.step).unwrap_or(input_log.step.result(0));
        reserve(until, |lock| lock.session != 0 && !lock.is_reserved());
    }
}

/// Ahead of an output snapshot or an image.
pub fn reserve_for_work_item() {
    has_locks()
        .then(own_work_item)
        .flatten()
        .inspect(|work_item| reserve(*work_item, |lock| (lock.is_captured = true, true).1));
}

fn reserve(until: ObjectId, is_due: impl Fn(&mut Lock) -> bool) {
    let Some(work_item) = own_work_item() else { return };
    for lock in locks().iter_mut().filter(|it| !it.is_being_released) {
        let reservation = Reservation { work_item, until, session: lock.session };
        if is_due(lock) && lock.reservation.replace(reservation) != Some(reservation) {
            reservation.write(lock.descriptor, lock.scope);
        }
    }
}

/// They stay reserved until [`end_release`], by when neither the log nor an output snapshot may count on them.
pub fn begin_release(is_released: impl Fn(&Lock) -> bool) -> Vec<Lock> {
    let mut locks = locks();
    let released = locks.iter_mut().filter(|it| !it.is_being_released && is_released(it));
    released.map(|it| (it.is_being_released = true, *it).1).collect()
}

/// No output snapshot is begun until `give_up` has returned.
pub fn end_release<T>(released: &[Lock], give_up: impl FnOnce() -> T) -> T {
    let mut locks = locks();
    locks.retain(|it| !released.iter().any(|lock| lock.number == it.number));
    for &Lock { descriptor, scope, reservation, .. } in released {
        let is_retaken = locks.iter().any(|it| (it.descriptor, it.scope) == (descriptor, scope) && it.is_reserved());
        reservation.filter(|_| !is_retaken).inspect(|it| it.remove(descriptor, scope));
    }
    let outcome = give_up();
    HAS_LOCKS.store(!locks.is_empty(), SeqCst);
    outcome
}

/// A descriptor all of whose locks are about to be given up.
pub fn being_released() -> Option<RawFd> {
    let locks = locks();
    let is_kept = |descriptor| locks.iter().any(|it| it.descriptor == descriptor && !it.is_being_released);
    locks.iter().filter(|it| !matches!(it.scope, Scope::Mutex { .. })).map(|it| it.descriptor).find(|it| !is_kept(*it))
}

/// Whether the last lock by this descriptor is being given up that an output snapshot or an image counts on.
pub fn is_last_release(descriptor: RawFd) -> bool {
    has_locks() && {
        let locks = locks();
        let mut captured = locks.iter().filter(|it| it.descriptor == descriptor && it.is_captured).peekable();
        captured.peek().is_some() && captured.all(|it| it.is_being_released)
    }
}

/// Whether any that is reserved is being given up by this descriptor.
pub fn is_releasing(descriptor: RawFd) -> bool {
    has_locks() && locks().iter().any(|it| it.descriptor == descriptor && it.is_reserved() && it.is_being_released)
}

pub fn end_task() {
    has_locks().then(|| end_release(&begin_release(|_| true), || ()));
}

/// For a session that the log says has let go. Its attempt may have died just then.
pub fn end_session(path: &Path, session: u64) {
    _ = upwell_files::apart(super::claim_thread, || {
        let file = File::open(path)?;
        let of_session = Reservation::all_on(file.as_raw_fd()).into_iter().filter(|(_, it)| it.session == session);
        of_session.for_each(|(scope, it)| it.remove(file.as_raw_fd(), scope));
        Ok(())
    });
}

/// What a thread finds when it has been given a lock.
pub enum Finding {
    Free,
    /// Its last holder died with it, and will not be back.
    Orphaned,
    /// The thread has let go of it, and has waited a while. Unless it `is_held`, the reservation has turned out void.
    Yielded {
        is_held: bool,
    },
    /// The thread has let go of it, and has waited for as long as it may.
    Overdue,
}

/// Call it once a lock has been taken. The engine takes those of a work item that it restores, and so `may_be_own`.
pub fn look(descriptor: RawFd, scope: Scope, may_be_own: bool, let_go: impl FnOnce()) -> Finding {
    let mut finding = Finding::Free;
    for (scope, found) in Reservation::all_on(descriptor).into_iter().filter(|(it, _)| it.overlaps(scope)) {
        let is_own = Some(found.work_item) == own_work_item();
        if locks()
            .iter()
            .any(|it| it.reservation.is_some_and(|it| it.work_item == found.work_item) && it.scope == scope)
            || (is_own && may_be_own)
        {
            continue;
        }
        if !is_own && !is_void(found) {
            let_go();
            let Some(waited) = await_holder(descriptor, scope, found) else {
                return Finding::Yielded { is_held: !is_void(found) };
            };
            let link = opened::link_to(descriptor);
            let is_overdue = waited > LOCAL_TIMEOUT && !sessions::is_served(&link);
            if let Some(path) = std::fs::read_link(link).ok().filter(|_| waited >= NOTABLE_WAIT) {
                let fate = if is_overdue { "is refused" } else { "waits for" };
                let reason = "another has died with that, and needs the file as it was";
                repeats::warn_running_steps(format!(
                    "A task or actor {fate} a lock on {}, since {reason}.",
                    path.display()
                ));
            }
            return if is_overdue { Finding::Overdue } else { Finding::Yielded { is_held: true } };
        }
        found.remove(descriptor, scope);
        finding = Finding::Orphaned;
    }
    finding
}

/// How long this process has waited for each reservation that still stood afterwards, or `None` if its work item has
/// ended.
static WAITS: Global<BTreeMap<ObjectId, Option<Duration>>> = Global::new(BTreeMap::new);

fn waits() -> MutexGuard<'static, BTreeMap<ObjectId, Option<Duration>>> {
    WAITS.lock()
}

fn is_void(reservation: Reservation) -> bool {
    waits().get(&reservation.until).is_some_and(Option::is_none)
}

/// It returns after a while in any case, since the work item may be back by now, and hold the lock for good.
/// If the reservation still stands, it gives the length of all the waits for that.
fn await_holder(descriptor: RawFd, scope: Scope, reservation: Reservation) -> Option<Duration> {
    let (began, is_gone) = (Instant::now(), || Reservation::read(descriptor, scope) != Some(reservation));
    let _covering = held::Covering::begin();
    Recorder::note_unrecorded();
    let has_ended = output_snapshots::without_interpreter(|| {
        while !is_gone() && began.elapsed() < QUIET_WAIT {
            thread::sleep(5 * output_snapshots::TICK);
        }
        let gives_up = || is_gone() || began.elapsed() > ROUND;
        // A question that fails, as when this worker's own node has died, says nothing of the holder.
        let ask = |session| Worker(session).await_end(&Plain, reservation.until, gives_up).unwrap_or(false);
        !is_gone() && crate::inputs::session().is_none_or(ask)
    });
    let waited = waits().remove(&reservation.until).flatten().unwrap_or_default() + ROUND;
    let waited = (!is_gone()).then_some((!has_ended).then_some(waited))?;
    waits().insert(reservation.until, waited);
    waited
}

/// A lock has been refused, so its holder is alive.
pub fn handle_refusal() {
    waits().retain(|_, waited| waited.is_none());
}
