//! Finds out which Python wrote a folder of format 35, which does not say.
//!
//! All stored code comes with its driver's search path, and that names the standard library's `python3NN.zip`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

const BEFORE: &[u8] = b"/python3";
const AFTER: &[u8] = b".zip";
/// The search path is at the front of a piece of code.
pub(super) const FRONT_OF_BLOB_BYTES: u64 = 16 << 10;

/// Those that the folder's files name, within so much of each.
pub(super) fn versions_in(folder: &Path, limit_bytes: u64) -> BTreeSet<String> {
    let mut versions = BTreeSet::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let mut bytes = Vec::new();
        _ = File::open(entry.path()).and_then(|file| file.take(limit_bytes).read_to_end(&mut bytes));
        let names = bytes.windows(BEFORE.len() + 2 + AFTER.len());
        let minors = names.filter_map(|name| str::from_utf8(name.strip_prefix(BEFORE)?.strip_suffix(AFTER)?).ok());
        versions.extend(minors.filter_map(|minor| minor.parse::<u8>().ok()).map(|minor| format!("3.{minor}")));
    }
    versions
}
