//! SQLite commits by the one call that ends its rollback journal. That call is made to move the journal to another name,
//! which then proves that the commit took effect: see `effects/sqlite/commits.py`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use upwell_interpose::{Global, Syscall};

use super::calls::{self, ByPath};
use super::opened;

const HEADER_BYTES: usize = 28;

/// Each with the name that it is to have.
static AWAITED: Global<Vec<(PathBuf, PathBuf)>> = Global::new(Vec::new);
static HAS_ANY: AtomicBool = AtomicBool::new(false);

pub fn keep(journal: PathBuf, proof: PathBuf, is_wanted: bool) {
    let mut awaited = AWAITED.lock();
    awaited.retain(|it| if is_wanted { it.0 != journal } else { it.1 != proof });
    awaited.extend(is_wanted.then_some((journal, proof)));
    HAS_ANY.store(!awaited.is_empty(), SeqCst);
}

/// What the call removes or empties, or whose header it clears.
fn ended_by(call: &Syscall) -> Option<PathBuf> {
    let [descriptor, second, length, offset, ..] = call.arguments;
    let is_cleared = || (length, offset) == (HEADER_BYTES, 0) && calls::written_data(call) == [0; HEADER_BYTES];
    match (calls::by_path(call), call.number) {
        (Some((ByPath::Remove, [name])), _) => name.absolute(call),
        (None, libc::SYS_ftruncate) if second == 0 => Some(opened::link_to(descriptor as i32)),
        (None, libc::SYS_pwrite64) if is_cleared() => Some(opened::link_to(descriptor as i32)),
        _ => None,
    }
}

/// The result, unless the call is to be made as any other is.
pub fn handle(call: &Syscall) -> Option<i64> {
    let identity = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    let ended = identity(&HAS_ANY.load(SeqCst).then(|| ended_by(call))??)?;
    let awaited = AWAITED.lock().clone();
    let (journal, proof) = awaited.into_iter().find(|it| identity(&it.0) == Some(ended))?;
    keep(journal.clone(), proof.clone(), false);
    let names = [&journal, &proof].map(|it| calls::c_string(it));
    let [source, target] = names.each_ref().map(|it| it.as_ptr().expose_provenance());
    let result =
        calls::perform(&Syscall { number: libc::SYS_rename, arguments: [source, target, 0, 0, 0, 0], ..*call });
    if result != 0 || calls::by_path(call).is_some() {
        return Some(result);
    }
    let result = calls::perform(call);
    put_back(&journal, &proof);
    Some(result)
}

/// SQLite may keep the journal open, and a snapshot goes by the name that its descriptor has. So that is moved back.
fn put_back(journal: &Path, proof: &Path) {
    _ = fs::File::create_new(journal);
    if renameat_with(CWD, journal, CWD, proof, RenameFlags::EXCHANGE).is_err() {
        _ = fs::remove_file(journal);
        _ = fs::hard_link(proof, journal);
    }
}
