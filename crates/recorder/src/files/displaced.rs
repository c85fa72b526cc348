//! The paths that lead to other files for this work item, since another's are there: see `_worker/replay/owned.py`.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no other processor has interception"))]

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use upwell_interpose::Global;

struct Paths {
    /// Each with its hidden name. It is only ever replaced, by one store, so a fork finds it whole.
    #[allow(clippy::box_collection, reason = "a box takes one store")]
    all: Option<Box<BTreeMap<PathBuf, PathBuf>>>,
    /// Python has yet to hear of these.
    new: Vec<(PathBuf, PathBuf)>,
}

static PATHS: Global<Paths> =
    Global::salvaging(|| Paths { all: None, new: Vec::new() }, |old, new| new.all = old.all.take());
static HAS_ANY: AtomicBool = AtomicBool::new(false);

fn paths() -> MutexGuard<'static, Paths> {
    PATHS.lock()
}

pub fn has_any() -> bool {
    HAS_ANY.load(Relaxed)
}

pub fn set(all: BTreeMap<PathBuf, PathBuf>) {
    HAS_ANY.store(!all.is_empty(), Relaxed);
    drop(std::mem::replace(&mut *paths(), Paths { all: Some(all.into()), new: Vec::new() }));
}

pub fn take_new() -> Vec<(PathBuf, PathBuf)> {
    if has_any() { std::mem::take(&mut paths().new) } else { Vec::new() }
}

/// Gives the work item an empty file of its own. `work_item` is the same in every attempt.
pub fn add(path: &Path, work_item: u64) -> Option<()> {
    let place = super::place_of(path)?;
    let name = OsString::from_iter([".".as_ref(), place.file_name()?, format!(".upwell-{work_item:x}").as_ref()]);
    let hidden = place.with_file_name(name);
    _ = std::fs::remove_file(&hidden);
    File::create_new(&hidden).ok()?;
    let mut paths = paths();
    let mut all = paths.all.clone().unwrap_or_default();
    all.insert(place.clone(), hidden.clone());
    paths.all.replace(all);
    paths.new.push((place, hidden));
    HAS_ANY.store(true, Relaxed);
    Some(())
}

/// None if the path leads where it says. An actor keeps a hidden name even while it has no file there.
pub fn find(path: PathBuf) -> Option<PathBuf> {
    let is_actor = crate::inputs::session().is_some_and(|it| upwell_client::Worker(it).own_actor().is_some());
    find_if(&path, |hidden| is_actor || hidden.symlink_metadata().is_ok())
}

/// The same, for a caller who decides whether the hidden name still holds.
pub fn find_if(path: &Path, holds: impl FnOnce(&Path) -> bool) -> Option<PathBuf> {
    let (place, paths) = (super::place_of(path)?, paths());
    let (top, hidden) = place.ancestors().find_map(|top| paths.all.as_ref()?.get_key_value(top))?;
    holds(hidden).then_some(())?;
    Some(hidden.iter().chain(place.strip_prefix(top).ok()?).collect())
}
