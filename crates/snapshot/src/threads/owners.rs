//! The C library's recursive and checked mutexes, and its write locks, name their owners by thread ID. A restored
//! thread has another, so it could neither release such a lock nor take it again.
//!
//! Nothing lists them. So a restore looks for all that has the exact form of a held one, and the restored process
//! renames the owner wherever that was one of its threads.

use std::ptr;

/// The size of the larger of the two.
pub const LOCK_BYTES: usize = size_of::<libc::pthread_rwlock_t>();
const MAX_THREAD_ID: u32 = 1 << 22;
const MAX_USERS: u32 = 1 << 12;
/// So many places are tested at once.
const BATCH: usize = 32;

/// Adds the addresses of the owners of the locks that begin in `memory`, before `end`. It is to be at `address`.
pub fn find(memory: &[u8], end: usize, address: usize, owners: &mut Vec<usize>) {
    // SAFETY: any four bytes are a number.
    let ([], words, _) = (unsafe { memory.align_to::<u32>() }) else { panic!("pages are aligned") };
    let pairs = words.as_chunks::<2>().0;
    let count = (end / 8).min(pairs.len().saturating_sub(1));
    for start in (0..count).step_by(BATCH) {
        let places = start..count.min(start + BATCH);
        let each = pairs[places.clone()].iter().zip(&pairs[start + 1..]);
        // With no branch, since most words of a Python heap are small numbers that could begin a lock.
        let may_begin = |([first, _], [third, _]): (&[u32; 2], &[u32; 2])| {
            (first & 3 != 0) & (*first < 8 * MAX_USERS) & (third.wrapping_sub(1) < MAX_THREAD_ID)
        };
        if each.clone().fold(false, |any, it| any | may_begin(it)) {
            for place in places.zip(each).filter(|(_, it)| may_begin(*it)).map(|(pair, _)| 2 * pair) {
                owners.extend(owner_of(&words[place..]).map(|field| address + (place + field) * 4));
            }
        }
    }
}

/// Which field is the owner, if these begin with a held lock.
fn owner_of(fields: &[u32]) -> Option<usize> {
    const RECURSIVE: u32 = 1;
    const CHECKED: u32 = 2;
    /// For sharing with other processes, and for eliding the lock.
    const FLAGS: u32 = 128 | 256 | 512;
    const IS_WRITTEN: u32 = 3;
    match *fields {
        [1 | 2, count @ 0..MAX_USERS, 1..=MAX_THREAD_ID, 0..MAX_USERS, kind, 0, 0, 0, 0, 0, ..]
            if (kind & !FLAGS == RECURSIVE && count > 0) || (kind & !FLAGS == CHECKED && count == 0) =>
        {
            Some(2)
        }
        [readers, 0..MAX_USERS, 1 | 3, 1 | 3, 0, 0, 1..=MAX_THREAD_ID, 0 | 1, 0, 0, 0, 0, 0..=2, ..]
            if readers & IS_WRITTEN == IS_WRITTEN =>
        {
            Some(6)
        }
        _ => None,
    }
}

/// `new_id` gives the ID of the thread that has taken an old one's place.
///
/// # Safety
/// The addresses must have been found in this process's writable memory, and no other thread may be running.
pub unsafe fn rename(owners: impl Iterator<Item = usize>, new_id: impl Fn(i32) -> Option<i32>) {
    for owner in owners.map(ptr::with_exposed_provenance_mut::<i32>) {
        // SAFETY: the caller's promise.
        unsafe { new_id(owner.read()).inspect(|id| owner.write(*id)) };
    }
}
