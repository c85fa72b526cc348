//! Logs native code's changes to files while a database's transaction is open: see `replay/open_transactions.py`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use upwell_client::Site;

static IS_OPEN: AtomicBool = AtomicBool::new(false);
static HAS_DIFFERED: AtomicBool = AtomicBool::new(false);

pub fn set_open(is_open: bool) {
    IS_OPEN.store(is_open, Relaxed);
    HAS_DIFFERED.fetch_and(is_open, Relaxed);
}

/// As a transaction ends. Returns whether an earlier attempt had made a change in it that this one has not.
pub fn has_omissions() -> bool {
    compare(&[]);
    HAS_DIFFERED.swap(false, Relaxed)
}

fn compare(entry: &[u8]) {
    let site = Site::of(&"a native change in a transaction");
    let past = crate::inputs::recorder().and_then(|it| it.recall_or_record_aside(site, entry));
    HAS_DIFFERED.fetch_or(past.is_some_and(|past| past != entry), Relaxed);
}

#[cfg(target_arch = "x86_64")]
pub fn note(call: &upwell_interpose::Syscall) -> Option<()> {
    use super::calls::{self, ByDescriptor, ByPath};
    use super::native::{is_for_input_log, token_of};

    (IS_OPEN.load(Relaxed) && !upwell_interpose::is_in_handler()).then_some(())?;
    let path = match calls::by_path(call) {
        Some((ByPath::Open { flags }, _)) if flags & (libc::O_CREAT | libc::O_TRUNC) == 0 => return None,
        Some((ByPath::Ask { .. }, _)) => return None,
        Some((_, arguments)) if !calls::only_looks(call) => arguments.last(),
        None if matches!(calls::by_descriptor(call), ByDescriptor::Write | ByDescriptor::Change) => None,
        _ => return None,
    };
    super::input_log::InputLog::of_this_thread()?;
    let path = match path {
        Some(argument) => Some(argument.absolute(call).filter(|path| is_for_input_log(path))?),
        None => {
            let descriptor = call.arguments[0] as i32;
            let file = || std::fs::read_link(super::opened::link_to(descriptor)).ok().filter(|it| it.is_absolute());
            (token_of(descriptor) != 0 || is_for_input_log(&file()?)).then_some(None)?
        }
    };
    let data = (calls::by_descriptor(call) == ByDescriptor::Write).then(|| calls::written_data(call));
    compare(&Site::of(&(call.number, path.map(std::path::PathBuf::into_os_string), data)).0.to_le_bytes());
    Some(())
}
