//! Native code goes on being told the inode that a database had before a restore rebuilt it.
//!
//! SQLite remembers that of each file that it has open, and refuses to write once the path leads to another.

use std::collections::BTreeMap;
use std::mem::offset_of;
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use upwell_interpose::{Global, Syscall, read_memory};

use super::calls::{self, ByDescriptor, ByPath};

/// A device and an inode, as a `stat` begins.
type Identity = [u64; 2];
const _: () = assert!(offset_of!(libc::stat, st_dev) == 0 && offset_of!(libc::stat, st_ino) == size_of::<u64>());

/// By the present ones.
static FIRST: Global<BTreeMap<Identity, Identity>> = Global::new(BTreeMap::new);
static HAS_ANY: AtomicBool = AtomicBool::new(false);

fn first() -> MutexGuard<'static, BTreeMap<Identity, Identity>> {
    FIRST.lock()
}

/// Each file's identity at the output snapshot, and now.
pub fn note(rebuilt: Vec<(Identity, Identity)>) {
    let mut first = first();
    let known = Vec::from_iter(rebuilt.into_iter().map(|(then, now)| (now, first.remove(&then).unwrap_or(then))));
    first.extend(known);
    HAS_ANY.store(!first.is_empty(), SeqCst);
}

pub fn end_task() {
    if HAS_ANY.load(SeqCst) {
        HAS_ANY.store(false, SeqCst);
        first().clear();
    }
}

/// Where the call leaves a `stat`, if that may have to be corrected.
pub fn status_of(call: &Syscall) -> Option<usize> {
    (HAS_ANY.load(SeqCst) && !call.is_claimed && !upwell_interpose::is_in_handler()).then_some(())?;
    match (calls::by_path(call), calls::by_descriptor(call)) {
        (Some((ByPath::Ask { output }, _)), _) | (None, ByDescriptor::Ask { output }) => {
            output.filter(|(_, size_bytes)| *size_bytes == size_of::<libc::stat>()).map(|(at, _)| call.arguments[at])
        }
        _ => None,
    }
}

/// Once the call has succeeded.
pub fn correct(call: &Syscall) -> Option<()> {
    let (status, mut words) = (status_of(call)?, [[0; size_of::<u64>()]; 2]);
    read_memory(status, words.as_flattened_mut());
    let known = *first().get(&words.map(u64::from_ne_bytes))?;
    // SAFETY: the call has just left a whole `stat` there.
    unsafe { super::input_log::fill(status, known.map(u64::to_ne_bytes).as_flattened()) };
    Some(())
}
