//! Keeps native code from taking a folder that a recovery has made for the lost one: see
//! `_worker/replay/lost_folders.py`. It may take any error for an absent file, so the step itself fails.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no other processor has interception"))]

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, MutexGuard};

use upwell_interpose::Global;

/// The names that others had in each. An empty one stands for any.
type Folders = BTreeMap<PathBuf, Vec<PathBuf>>;

static FOLDERS: Global<Option<Arc<Folders>>> = Global::new(|| None);
static HAS_ANY: AtomicBool = AtomicBool::new(false);

fn folders() -> MutexGuard<'static, Option<Arc<Folders>>> {
    FOLDERS.lock()
}

pub fn has_any() -> bool {
    HAS_ANY.load(Relaxed)
}

pub fn set(all: Folders) {
    HAS_ANY.store(!all.is_empty(), Relaxed);
    *folders() = Some(all.into());
}

/// The folder whose loss would show at this place. A name that `may_be_new` counts only if it is known.
fn find(place: &Path, may_be_new: bool) -> Option<PathBuf> {
    let all = folders().clone()?;
    let is_back = |path: PathBuf| path.symlink_metadata().is_ok() && !super::is_own(&path) && !is_substitute(&path);
    let mut lost = all.iter().filter(|(folder, names)| {
        let counts = |name: &&PathBuf| !(may_be_new && name.as_os_str().is_empty());
        let had =
            |rest: &Path| rest.as_os_str().is_empty() || names.iter().filter(counts).any(|it| rest.starts_with(it));
        place.strip_prefix(folder).is_ok_and(had)
            && !names.iter().any(|name| !name.as_os_str().is_empty() && is_back(folder.join(name)))
    });
    lost.next().map(|(folder, _)| folder.clone())
}

fn is_substitute(path: &Path) -> bool {
    rustix::fs::getxattr(path, "user.upwell.substitute", &mut [0_u8; 0]).is_ok()
}

#[cfg(target_arch = "x86_64")]
pub use self::guard::{require_for_child, require_for_listing, require_for_path};

#[cfg(target_arch = "x86_64")]
mod guard {
    use std::path::Path;

    use upwell_interpose::Syscall;

    use super::super::calls::ByPath;
    use super::super::input_log::InputLog;
    use super::super::{displaced, is_own, opened, place_of, repeats};

    /// Ahead of a call that no input log answers.
    pub fn require_for_path(kind: ByPath, path: &Path) {
        let seeks_contents = match kind {
            ByPath::Open { flags } if flags & libc::O_CREAT != 0 => {
                flags & (libc::O_TRUNC | libc::O_EXCL) == 0 && flags & libc::O_ACCMODE != libc::O_WRONLY
            }
            ByPath::Open { .. } | ByPath::Ask { .. } | ByPath::Move | ByPath::Other => true,
            ByPath::Remove | ByPath::Make => false,
        };
        // HDF5 opens a file for writing before it creates that, and `realpath` asks whether a new name is a link.
        let may_be_new = match kind {
            ByPath::Open { flags } => flags & (libc::O_ACCMODE | libc::O_CREAT) != 0,
            _ => kind == ByPath::Other,
        };
        if super::has_any() && seeks_contents && path.symlink_metadata().is_err() {
            place_of(path)
                .filter(|place| displaced::find(place.clone()).is_none())
                .map(|place| require(&place, may_be_new));
        }
    }

    /// Ahead of an opening. Nothing tells a child's native code from its shims or its loader, which ask about any name.
    pub fn require_for_child(flags: i32, path: &Path) {
        if super::has_any() && flags & libc::O_CREAT == 0 && path.symlink_metadata().is_err() {
            place_of(path).map(|place| require(&place, true));
        }
    }

    pub fn require_for_listing(call: &Syscall) {
        if super::has_any() && [libc::SYS_getdents, libc::SYS_getdents64].contains(&call.number) {
            _ = std::fs::read_link(opened::link_to(call.arguments[0] as i32)).map(|folder| require(&folder, false));
        }
    }

    /// A library's thread may be working for any step.
    fn require(place: &Path, may_be_new: bool) -> Option<()> {
        let folder = super::find(place, may_be_new)?;
        let mut within = place.ancestors().take_while(|it| *it != folder);
        (!within.any(|it| it.is_dir() && is_own(it) && !super::is_substitute(it))).then_some(())?;
        let reason = format!(
            "native code looked in {}, whose files were on a disk that is lost. Put one of them back, or work in \
             another folder",
            folder.display()
        );
        for input_log in InputLog::of_this_thread().map_or_else(InputLog::of_running_steps, |it| vec![it]) {
            input_log.as_input_stream(input_log.input_stream.id, || input_log.refuse(reason.clone()));
        }
        repeats::warn_running_steps(format!("After a recovery, {reason}."));
        Some(())
    }
}
