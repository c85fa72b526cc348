use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FlockOperation, fcntl_lock};
use tempfile::TempDir;
use upwell_files::{Disks, OwnedFiles, Tracker, changes};

const LINK_BYTES: usize = 100_000;

/// A work item that has made one folder, on a disk of its machine's own.
struct WorkItem {
    folder: TempDir,
    owned_files: OwnedFiles,
    tracker: Tracker,
    chain: Vec<Vec<u8>>,
}

impl WorkItem {
    fn new() -> Self {
        let (folder, mut owned_files) = (TempDir::new().unwrap(), OwnedFiles::new());
        owned_files.add(folder.path().into(), true);
        WorkItem { folder, owned_files, tracker: Tracker::default(), chain: Vec::new() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Returns how much it has added to the chain.
    fn checkpoint(&mut self) -> usize {
        let disks = Disks { mounts: [("/".into(), true)].into(), temporary: Vec::new() };
        self.tracker.look(&self.owned_files, &disks).unwrap();
        let next = || Some(self.tracker.next_link(LINK_BYTES, || ()).unwrap()).filter(|link| !link.is_empty());
        let links: Vec<_> = std::iter::from_fn(next).collect();
        self.chain.extend(links.clone());
        links.iter().map(Vec::len).sum()
    }

    fn restored(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let listing: BTreeMap<_, _> = self.chain.iter().flat_map(|link| changes::entries(link).unwrap()).collect();
        let files = listing.into_iter().filter(|(_, it)| it.as_ref().is_some_and(|it| it.mode & libc::S_IFREG != 0));
        let other_disk = TempDir::new().unwrap();
        let drafts: BTreeMap<_, _> =
            files.enumerate().map(|(place, (path, _))| (path, other_disk.path().join(place.to_string()))).collect();
        drafts.values().for_each(|draft| fs::write(draft, b"").unwrap());
        self.chain.iter().for_each(|link| changes::apply(link, &drafts).unwrap());
        drafts.into_iter().map(|(path, draft)| (path, fs::read(draft).unwrap())).collect()
    }

    fn present(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = fs::read_dir(self.folder.path()).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }
}

fn open(path: &Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

#[test]
fn a_chain_holds_the_files_as_they_were_at_each_checkpoint() {
    let (mut work_item, mut state) = (WorkItem::new(), 1_u64);
    let mut draw = |below: u64| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) % below
    };
    for _ in 0..300 {
        for _ in 0..draw(4) {
            let path = work_item.path(&draw(4).to_string());
            let (file, offset) = (open(&path), draw(600_000));
            match draw(8) {
                0 => fs::remove_file(path).unwrap(),
                1 => fs::rename(path, work_item.path(&draw(4).to_string())).unwrap(),
                2 | 3 => file.set_len(offset).unwrap(),
                _ => file.write_all_at(&vec![draw(3) as u8; draw(200_000) as usize], offset).unwrap(),
            }
        }
        work_item.checkpoint();
        assert!(work_item.restored() == work_item.present());
    }
}

#[test]
fn only_the_blocks_that_have_changed_are_stored_and_no_holes() {
    let mut work_item = WorkItem::new();
    let file = open(&work_item.path("table"));
    file.set_len(1 << 30).unwrap();
    file.write_all_at(&[7; 1 << 20], 5 << 20).unwrap();
    assert!((1 << 20..(1 << 20) + 5000).contains(&work_item.checkpoint()));
    assert_eq!(work_item.checkpoint(), 0);
    file.write_all_at(b"x", 5 << 20).unwrap();
    assert!((1..17_000).contains(&work_item.checkpoint()));
}

#[test]
fn reading_a_file_leaves_the_processs_locks_on_it() {
    let mut work_item = WorkItem::new();
    let file = open(&work_item.path("database"));
    file.write_all_at(b"rows", 0).unwrap();
    fcntl_lock(&file, FlockOperation::LockExclusive).unwrap();
    work_item.checkpoint();
    upwell_files::sync(&[work_item.path("database")], || ()).unwrap();
    assert!(fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).unwrap().contains("POSIX"));
}

#[test]
fn a_file_on_a_shared_disk_is_carried_only_from_a_temporary_folder() {
    let (work_item, mut owned_files, mut tracker) = (WorkItem::new(), OwnedFiles::new(), Tracker::default());
    fs::create_dir(work_item.path("anothers")).unwrap();
    for name in ["spool", "anothers/message"] {
        fs::write(work_item.path(name), b"x").unwrap();
        owned_files.add(work_item.path(name), false);
    }
    let disks = Disks { mounts: [("/".into(), false)].into(), temporary: vec![work_item.folder.path().into()] };
    tracker.look(&owned_files, &disks).unwrap();
    assert_eq!(tracker.paths().collect::<Vec<_>>(), [work_item.path("spool")]);
}

#[test]
fn what_is_moved_stays_the_work_items() {
    let mut owned_files = OwnedFiles::new();
    owned_files.add("/draft".into(), false);
    owned_files.add("/draft/part".into(), false);
    owned_files.add("/drafts".into(), true);
    owned_files.follow_move("/draft".as_ref(), "/final".as_ref());
    owned_files.follow_move("/drafts/one".as_ref(), "/one".as_ref());
    owned_files.follow_move("/inbox".as_ref(), "/taken".as_ref());
    let has = |path: &str| owned_files.has(path.as_ref());
    assert_eq!(
        ["/final/part", "/one/part", "/final/other", "/finals", "/taken"].map(has),
        [true, true, false, false, false]
    );
}
