//! What a claim says, and where it is kept. It makes its system calls itself, so that it meets no detour.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::fs::{Mode, OFlags, XattrFlags, getxattr, open, setxattr, stat};
use rustix::io::{Errno, pread, pwrite};

/// The *parts* of a file are itself and its journals, as in `locked_files.py`.
const SUFFIXES: [&str; PARTS] = ["", ".wal", "-wal", "-shm", "-journal"];
const PARTS: usize = 5;
const ATTRIBUTE: &str = "user.upwell.claim";
const HEADER_WORDS: usize = 3;
const STAMP_WORDS: usize = 4;
const RECORD_BYTES: usize = 8 * (HEADER_WORDS + PARTS * STAMP_WORDS);
/// A file is dated as a write begins. This allows for a busy processor, and for a file server's clock.
const WRITE_BEGINS_WITHIN_NS: i64 = 50_000_000;

#[derive(Clone, Copy, Default)]
struct Stamp {
    bytes: i64,
    written_ns: i64,
    read_ns: i64,
    /// How long a change that is under way may make it, or -1 if there is none.
    coming_bytes: i64,
}

#[derive(Default)]
struct Record {
    ownership: i64,
    /// Writes through a map are not seen. Its own reads leave no date, so another process is known by having read it.
    is_mapped: bool,
    made_ns: i64,
    stamps: [Stamp; PARTS],
}

impl Record {
    /// A part may be shorter than it was noted to be, after a power cut. An empty one has nothing to lose.
    fn accounts_for(&self, found: &[Stamp; PARTS]) -> bool {
        self.stamps.iter().zip(found).enumerate().all(|(part, (noted, found))| {
            let is_unread = found.read_ns == noted.read_ns || noted.bytes == 0;
            let is_cut_short = found.bytes <= noted.coming_bytes
                && found.written_ns <= self.made_ns + WRITE_BEGINS_WITHIN_NS
                && is_unread;
            let is_as_left = if self.is_mapped && part == 0 { is_unread } else { found.written_ns == noted.written_ns };
            found.bytes == 0 || (is_as_left && found.bytes <= noted.bytes) || is_cut_short
        })
    }

    fn encode(&self) -> [u8; RECORD_BYTES] {
        let stamps = self.stamps.iter().flat_map(|it| [it.bytes, it.written_ns, it.read_ns, it.coming_bytes]);
        let words = [self.ownership, self.is_mapped.into(), self.made_ns].into_iter().chain(stamps);
        let mut bytes = [0; RECORD_BYTES];
        bytes.as_chunks_mut().0.iter_mut().zip(words).for_each(|(place, word)| *place = word.to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8; RECORD_BYTES]) -> Self {
        let word = |place: usize| i64::from_le_bytes(bytes.as_chunks().0[place]);
        let stamps = std::array::from_fn(|part| {
            let [bytes, written_ns, read_ns, coming_bytes] =
                std::array::from_fn(|place| word(HEADER_WORDS + part * STAMP_WORDS + place));
            Stamp { bytes, written_ns, read_ns, coming_bytes }
        });
        Record { ownership: word(0), is_mapped: word(1) != 0, made_ns: word(2), stamps }
    }
}

pub struct Claim {
    parts: [PathBuf; PARTS],
    /// Has the record, if the file system has no extended attributes.
    beside: PathBuf,
    record: Record,
}

impl Claim {
    pub fn new(path: &Path) -> Self {
        let named = |prefix: &str, suffix: &str| {
            let name = [prefix.as_ref(), path.file_name().unwrap_or_default(), suffix.as_ref()];
            path.with_file_name(OsString::from_iter(name))
        };
        let record = Record { ownership: now_ns(), ..Record::default() };
        Claim { parts: SUFFIXES.map(|suffix| named("", suffix)), beside: named(".", ".upwell-claim"), record }
    }

    pub fn path(&self) -> &Path {
        &self.parts[0]
    }

    /// Returns its ownership, which goes on unless another is given or the file has been changed by something else.
    pub fn renew(&mut self, is_mapped: bool, ownership: Option<i64>) -> i64 {
        self.look();
        (self.record.is_mapped, self.record.ownership) = (is_mapped, ownership.unwrap_or(self.record.ownership));
        self.store();
        self.record.ownership
    }

    /// For each part, whether any of the paths leads to it.
    pub fn parts_among(&self, paths: &[&[u8]]) -> [bool; PARTS] {
        self.parts.each_ref().map(|part| {
            paths.iter().map(|it| Path::new(OsStr::from_bytes(it))).any(|path| {
                path == part || (path.file_name() == part.file_name() && is_same_folder(path.parent(), part.parent()))
            })
        })
    }

    pub fn has_any(&self, paths: &[&[u8]]) -> bool {
        self.parts_among(paths).contains(&true)
    }

    /// `end` is how far into them it may write.
    pub fn begin_change(&mut self, parts: [bool; PARTS], end: i64) {
        self.look();
        for (stamp, _) in self.record.stamps.iter_mut().zip(parts).filter(|(_, is_changed)| *is_changed) {
            stamp.coming_bytes = stamp.bytes.max(end);
        }
        self.store();
    }

    /// Under a lock that is shared, another process may have added to the file meanwhile.
    pub fn end_change(&mut self) {
        let found = self.stamps();
        if self.record.stamps.iter().zip(&found).any(|(noted, it)| it.bytes > noted.bytes.max(noted.coming_bytes)) {
            self.record.ownership = now_ns();
        }
        self.record.stamps = found;
        self.store();
    }

    pub fn has_only_changes_of(&self, ownership: i64) -> bool {
        let record = self.load().filter(|record| record.ownership == ownership);
        record.unwrap_or_default().accounts_for(&self.stamps())
    }

    fn look(&mut self) {
        let found = self.stamps();
        if !self.record.accounts_for(&found) {
            self.record.ownership = now_ns();
        }
        self.record.stamps = found;
    }

    fn stamps(&self) -> [Stamp; PARTS] {
        let none = Stamp { coming_bytes: -1, ..Stamp::default() };
        let nanoseconds = |whole: i64, rest: u64| whole.saturating_mul(1_000_000_000).saturating_add_unsigned(rest);
        self.parts.each_ref().map(|part| {
            stat(part).map_or(none, |it| Stamp {
                bytes: it.st_size,
                written_ns: nanoseconds(it.st_mtime, it.st_mtime_nsec),
                read_ns: nanoseconds(it.st_atime, it.st_atime_nsec),
                ..none
            })
        })
    }

    /// If this fails, the record that is left accounts for no later change.
    fn store(&mut self) {
        self.record.made_ns = now_ns();
        let bytes = self.record.encode();
        if setxattr(self.path(), ATTRIBUTE, &bytes, XattrFlags::empty()) == Err(Errno::NOTSUP) {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            _ = open(&self.beside, flags, Mode::from_raw_mode(0o666)).and_then(|file| pwrite(file, &bytes, 0));
        }
    }

    fn load(&self) -> Option<Record> {
        let mut bytes = [0; RECORD_BYTES];
        let count = match getxattr(self.path(), ATTRIBUTE, &mut bytes) {
            Err(Errno::NOTSUP) => open(&self.beside, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
                .and_then(|file| pread(file, &mut bytes, 0)),
            outcome => outcome,
        };
        (count == Ok(RECORD_BYTES)).then(|| Record::decode(&bytes))
    }
}

fn is_same_folder(one: Option<&Path>, other: Option<&Path>) -> bool {
    let identity = |folder: Option<&Path>| {
        let status = stat(folder.filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref()));
        status.map(|it| (it.st_dev, it.st_ino))
    };
    identity(one) == identity(other)
}

fn now_ns() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as i64)
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::io::Write;

    use super::*;

    const ITSELF: [bool; PARTS] = [true, false, false, false, false];

    /// On a file of four bytes, with its ownership.
    fn claimed() -> (tempfile::TempDir, Claim, i64) {
        let folder = tempfile::tempdir().unwrap();
        let mut claim = Claim::new(&folder.path().join("data"));
        fs::write(claim.path(), "base").unwrap();
        let ownership = claim.renew(false, None);
        (folder, claim, ownership)
    }

    fn append(path: &Path, text: &str) {
        File::options().append(true).create(true).open(path).unwrap().write_all(text.as_bytes()).unwrap();
    }

    #[test]
    fn a_successor_knows_the_changes_that_were_noted() {
        let (_folder, mut claim, ownership) = claimed();
        claim.begin_change(ITSELF, 8);
        append(claim.path(), "more");
        claim.end_change();
        assert!(Claim::new(claim.path()).has_only_changes_of(ownership));
        assert!(!Claim::new(claim.path()).has_only_changes_of(ownership + 1));
        assert_eq!(claim.renew(false, None), ownership);
    }

    #[test]
    fn anothers_change_to_any_part_ends_the_ownership() {
        for (part, suffix) in SUFFIXES.iter().enumerate() {
            let (_folder, mut claim, ownership) = claimed();
            append(&claim.parts[part], "theirs");
            assert!(!claim.has_only_changes_of(ownership), "{suffix:?}");
            assert_ne!(claim.renew(false, None), ownership);
        }
    }

    #[test]
    fn so_does_an_append_beyond_its_own_while_that_is_under_way() {
        let (_folder, mut claim, ownership) = claimed();
        claim.begin_change(ITSELF, 8);
        append(claim.path(), "more, and theirs");
        claim.end_change();
        assert!(!claim.has_only_changes_of(ownership));
    }

    #[test]
    fn a_write_that_a_death_interrupted_is_its_own_only_if_it_is_timely_and_no_longer() {
        let mut record = Record { made_ns: 100, ..Record::default() };
        record.stamps[0] = Stamp { bytes: 4, written_ns: 10, read_ns: 10, coming_bytes: 8 };
        let accounts_for = |bytes, written_ns| {
            let mut found = record.stamps;
            found[0] = Stamp { bytes, written_ns, ..found[0] };
            Record::decode(&record.encode()).accounts_for(&found)
        };
        assert!(accounts_for(6, 101));
        assert!(!accounts_for(9, 101));
        assert!(!accounts_for(6, 101 + WRITE_BEGINS_WITHIN_NS));
    }

    #[test]
    fn a_part_is_known_by_any_path_to_its_folder() {
        let (folder, claim, _) = claimed();
        std::os::unix::fs::symlink(".", folder.path().join("here")).unwrap();
        let parts = |name: &str| claim.parts_among(&[folder.path().join(name).as_os_str().as_bytes()]);
        assert_eq!(parts("here/data"), ITSELF);
        assert_eq!(parts("data-wal"), SUFFIXES.map(|it| it == "-wal"));
        assert_eq!(parts("elsewhere/data"), [false; PARTS]);
    }
}
