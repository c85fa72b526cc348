//! A twin is told all that its instance is, but only a capture reads it. What the instance has queued is the end of
//! that.

use std::os::fd::{IntoRawFd, RawFd};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{fs, io, ptr, slice};

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::{Errno, ioctl_fionread, read};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

use super::{COUNTED, TARGET, add_watch, create, events_in, marks_of, mask_of, paths};
use crate::output_snapshot::watch::out_of_the_way;
use crate::sys::{self, borrow};

/// As many as a user may have, by default.
const MAX_TWINS: usize = 128;
/// Twice a full queue of the longest names, by default.
const HISTORY_BYTES: usize = 9 << 20;
/// Tells a twin from whatever has taken its number, if the program has closed that.
const FLAGS: OFlags = OFlags::APPEND.union(OFlags::NONBLOCK);

/// None of this is in the heap, which no output snapshot can use.
static TWINS: Mutex<[Twin; MAX_TWINS]> =
    Mutex::new([const { Twin { instance: -1, own: -1, history: None, used_bytes: 0 } }; MAX_TWINS]);

struct Twin {
    /// Below zero if the place is free.
    instance: RawFd,
    own: RawFd,
    /// The events that the instance may still have queued.
    history: Option<&'static mut [u8]>,
    used_bytes: usize,
}

fn twins() -> MutexGuard<'static, [Twin; MAX_TWINS]> {
    TWINS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn is_instance(number: RawFd) -> bool {
    fs::read_link(format!("/proc/thread-self/fd/{number}")).is_ok_and(|target| target.as_os_str() == TARGET)
}

pub(super) fn of(instance: RawFd) -> Option<RawFd> {
    twins().iter().find(|it| it.instance == instance).map(|it| it.own)
}

pub fn instance_of(twin: RawFd) -> Option<RawFd> {
    twins().iter().find(|it| it.own == twin).map(|it| it.instance)
}

/// Ahead of an inventory. Gives a twin to each instance that `is_wanted`, if its paths are known.
pub fn renew(is_wanted: impl Fn(RawFd) -> bool) -> io::Result<()> {
    if !paths::may_have_any() {
        return Ok(());
    }
    let mut twins = twins();
    for twin in twins.iter_mut().filter(|it| it.instance >= 0) {
        let is_there =
            twin.is_open() && is_instance(twin.own) && is_instance(twin.instance) && is_wanted(twin.instance);
        match is_there && marks_of(twin.own)? == marks_of(twin.instance)? {
            true => _ = twin.drain(),
            false => twin.close(),
        }
    }
    for instance in sys::open_descriptors()?.into_iter().filter(|it| is_instance(*it) && is_wanted(*it)) {
        let is_it = |other| other >= 0 && (other == instance || crate::descriptors::are_duplicates(other, instance));
        if !twins.iter().any(|it| is_it(it.instance) || is_it(it.own)) {
            twins.iter_mut().find(|it| it.instance < 0).ok_or(Errno::MFILE)?.open(instance)?;
        }
    }
    Ok(())
}

/// It fails if anything has come or gone since the twins were renewed, or if the queue reaches further back than the
/// twin does.
pub(super) fn copy_queued(instance: RawFd, room: &mut [u8]) -> io::Result<usize> {
    let mut twins = twins();
    let twin = twins.iter_mut().find(|it| it.instance == instance).ok_or(Errno::BADF)?;
    let (kinds, queued_bytes) = (twin.drain(), ioctl_fionread(borrow(instance))? as usize);
    let start = twin.used_bytes.checked_sub(queued_bytes).ok_or(Errno::AGAIN)?;
    let history = twin.history.as_deref_mut().unwrap_or_default();
    let (earlier, queued) = history[..twin.used_bytes].split_at(start);
    let is_whole = events_in(earlier).map(<[u8]>::len).sum::<usize>() == start
        && events_in(queued).all(|it| mask_of(it) != libc::IN_Q_OVERFLOW);
    if kinds & COUNTED != 0 || !is_whole || ioctl_fionread(borrow(twin.own))? != 0 {
        return Err(Errno::AGAIN.into());
    }
    room.get_mut(..queued_bytes).ok_or(Errno::AGAIN)?.copy_from_slice(queued);
    history.copy_within(start..twin.used_bytes, 0);
    twin.used_bytes = queued_bytes;
    Ok(queued_bytes)
}

/// A fork that kept one would have an instance that no image can hold.
pub(super) extern "C" fn close_in_fork() {
    if let Ok(mut twins) = TWINS.try_lock() {
        twins.iter_mut().for_each(Twin::close);
    }
}

impl Twin {
    fn open(&mut self, instance: RawFd) -> io::Result<()> {
        let marks = marks_of(instance)?;
        let Some(paths) = paths::find(&marks)? else { return Ok(()) };
        let own = out_of_the_way(create()?);
        fcntl_setfl(&own, FLAGS)?;
        marks.iter().zip(paths).try_for_each(|(mark, path)| add_watch(&own, mark.number, &path, mark.mask))?;
        if self.history.is_none() {
            let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
            // SAFETY: it is a new mapping, which is never unmapped.
            self.history = Some(unsafe {
                slice::from_raw_parts_mut(
                    mmap_anonymous(ptr::null_mut(), HISTORY_BYTES, access, flags)?.cast(),
                    HISTORY_BYTES,
                )
            });
        }
        (self.instance, self.own, self.used_bytes) = (instance, own.into_raw_fd(), 0);
        Ok(())
    }

    fn is_open(&self) -> bool {
        self.own >= 0 && fcntl_getfl(borrow(self.own)).is_ok_and(|flags| flags & (FLAGS | OFlags::ACCMODE) == FLAGS)
    }

    fn close(&mut self) {
        if self.is_open() {
            // SAFETY: it is this module's.
            unsafe { sys::close(self.own) };
        }
        (self.instance, self.own) = (-1, -1);
    }

    /// Gives the kinds of events that there were. One that repeats the last is left out, as it is in a queue.
    fn drain(&mut self) -> u32 {
        let mut kinds = 0;
        loop {
            self.used_bytes *= usize::from(self.used_bytes <= HISTORY_BYTES / 2);
            let (earlier, room) = self.history.as_deref_mut().unwrap_or_default().split_at_mut(self.used_bytes);
            let Ok(read_bytes @ 1..) = read(borrow(self.own), &mut *room) else { return kinds };
            kinds |= events_in(&room[..read_bytes]).fold(0, |kinds, it| kinds | mask_of(it));
            let repeated = events_in(earlier).last().filter(|last| room.starts_with(last)).map_or(0, <[u8]>::len);
            room.copy_within(repeated..read_bytes, 0);
            self.used_bytes += read_bytes - repeated;
        }
    }
}
