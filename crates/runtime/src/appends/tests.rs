use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::fs::{XattrFlags, getxattr, listxattr, setxattr};
use upwell_node::{Placed, Unsettled};
use upwell_protocol::{Epoch, ShardId};

use super::*;

const IN_TIME: Terms = Terms { deadline_us: u64::MAX, is_durable: true, own_device: None };

struct Log {
    path: PathBuf,
    id: FileId,
    _folder: tempfile::TempDir,
}

/// One primary of one shard, in a process of its own.
struct Primary<'a> {
    log: &'a Log,
    files: Files,
    shard: u32,
    epoch: u32,
}

impl Log {
    fn new(text: &str) -> Self {
        let folder = tempfile::tempdir_in("/var/tmp").unwrap();
        let path = folder.path().join("log");
        fs::write(&path, text).unwrap();
        Log { id: FileId::of(&path.metadata().unwrap()).unwrap(), path, _folder: folder }
    }

    fn primary(&self, shard: u32, epoch: u32) -> Primary<'_> {
        Primary { log: self, files: Files::default(), shard, epoch }
    }

    fn text(&self) -> String {
        fs::read_to_string(&self.path).unwrap()
    }

    fn open(&self) -> File {
        File::options().read(true).write(true).open(&self.path).unwrap()
    }

    fn append(&self, text: &str) {
        File::options().append(true).open(&self.path).unwrap().write_all(text.as_bytes()).unwrap();
    }

    fn attributes(&self) -> Vec<String> {
        let mut list = [0; 1024];
        let size_bytes = listxattr(&self.path, &mut list[..]).unwrap();
        let names = std::str::from_utf8(&list[..size_bytes]).unwrap().split('\0');
        names.filter(|it| it.starts_with("user.")).map(String::from).collect()
    }
}

fn numbered(first: u64, lines: &[&str]) -> Vec<(u64, Bytes)> {
    (first..).zip(lines.iter().map(|it| Bytes::from(it.to_string()))).collect()
}

fn placed(position: u64, line: &str) -> Placed {
    Placed { number: 0, position, bytes: line.to_string().into() }
}

fn unsettled(placed: Vec<Placed>, unplaced: Vec<(u64, Bytes)>) -> Unsettled {
    Unsettled { epoch: Epoch(1), anchor: None, placed, unplaced, is_suspect: false }
}

impl Primary<'_> {
    fn carry_out(&self, work: AppendWork, terms: Terms) -> AppendOutcome {
        let target = AppendTarget { shard: ShardId(self.shard), epoch: Epoch(self.epoch), file: self.log.id };
        let path = Bytes::copy_from_slice(self.log.path.as_os_str().as_bytes());
        self.files.carry_out(&AppendJob { target, path, name: self.shard.into(), work }, terms)
    }

    fn write(&self, first: u64, lines: &[&str]) -> AppendOutcome {
        self.carry_out(AppendWork::Write(Writes { appends: numbered(first, lines), ..Writes::default() }), IN_TIME)
    }

    fn settle(&self, unsettled: Unsettled) -> Vec<Option<u64>> {
        match self.carry_out(AppendWork::Settle(unsettled), IN_TIME) {
            AppendOutcome::Settled(positions) => positions,
            outcome => panic!("{outcome:?}"),
        }
    }
}

#[test]
fn a_successor_finds_what_was_written_and_takes_no_equal_line_for_the_rest() {
    let log = Log::new("first\n");
    let written = log.primary(1, 1).write(0, &["a\n", "a\n"]);
    assert_eq!(written, AppendOutcome::Written { position: 6, size_bytes: 4, errno: None, is_steady: false });
    log.append("a\n");
    assert_eq!(log.primary(1, 2).settle(unsettled(vec![], numbered(0, &["a\n"; 3]))), [Some(6), Some(8), None]);
}

#[test]
fn a_write_that_was_under_way_is_looked_for_among_whole_lines() {
    for (others, expected) in [("120\n", None), ("120\n20\n", Some(4)), ("2", Some(0))] {
        let log = Log::new("");
        let batch = Batch { first: 0, last: 0, position: 0, size_bytes: 0, is_written: false };
        Mark::new(1, Epoch(1)).set(&log.open(), &[batch]).unwrap();
        log.append(others);
        assert_eq!(log.primary(1, 2).settle(unsettled(vec![], numbered(0, &["20\n"]))), [expected]);
        assert!(log.text().ends_with("20\n"));
    }
}

#[test]
fn a_replaced_primary_writes_and_settles_nothing() {
    let log = Log::new("");
    let earlier = log.primary(1, 1);
    earlier.write(0, &["a\n"]);
    log.primary(1, 3).settle(unsettled(vec![], numbered(0, &["a\n", "b\n"])));
    assert_eq!(earlier.write(1, &["b\n"]), AppendOutcome::Fenced);
    let settling = AppendWork::Settle(unsettled(vec![], numbered(1, &["b\n"])));
    assert_eq!(log.primary(1, 2).carry_out(settling, IN_TIME), AppendOutcome::Fenced);
    assert_eq!(log.text(), "a\n");
}

#[test]
fn a_late_write_is_not_made_and_is_not_looked_for() {
    let log = Log::new("");
    let work = AppendWork::Write(Writes { appends: numbered(0, &["a\n"]), ..Writes::default() });
    assert_eq!(log.primary(1, 1).carry_out(work, Terms { deadline_us: now_us(), ..IN_TIME }), AppendOutcome::Fenced);
    log.append("a\n");
    assert_eq!(log.primary(1, 2).settle(unsettled(vec![], numbered(0, &["a\n"]))), [None]);
}

#[test]
fn a_mark_that_has_outlived_its_bytes_is_not_believed() {
    let log = Log::new(&"\n".repeat(506));
    log.primary(1, 1).write(0, &["one\n", "two\n", "three\n"]);
    log.open().write_all_at(&[0; 6], 506).unwrap();
    log.open().set_len(514).unwrap();
    let appends = numbered(0, &["one\n", "two\n", "three\n"]);
    assert_eq!(log.primary(1, 2).settle(unsettled(vec![], appends)), [Some(506), Some(510), None]);
    assert_eq!(log.text().trim_start(), "one\ntwo\n");
}

#[test]
fn anothers_record_that_has_more_zeros_is_not_taken_for_a_torn_one() {
    let log = Log::new("");
    let batch = Batch { first: 0, last: 0, position: 0, size_bytes: 0, is_written: false };
    Mark::new(1, Epoch(1)).set(&log.open(), &[batch]).unwrap();
    log.append("\0\0\x07\0");
    assert_eq!(log.primary(1, 2).settle(unsettled(vec![], numbered(0, &["\x01\0\x07\0"]))), [None]);
    assert_eq!(log.text(), "\0\0\x07\0");
}

#[test]
fn bytes_that_have_outlived_their_mark_are_not_written_twice() {
    let (log, mut earlier) = (Log::new(""), [0; 64]);
    let primary = log.primary(1, 1);
    primary.write(0, &["one\n"]);
    let name = log.attributes().remove(0);
    let size_bytes = getxattr(&log.path, &name, &mut earlier[..]).unwrap();
    primary.write(1, &["two\n"]);
    setxattr(&log.path, &name, &earlier[..size_bytes], XattrFlags::empty()).unwrap();
    let both = vec![placed(0, "one\n"), placed(4, "two\n")];
    assert_eq!(log.primary(1, 2).settle(unsettled(both, vec![])), [Some(0), Some(4)]);
}

#[test]
fn equal_lines_that_another_shard_puts_back_after_a_power_cut_are_not_taken_for_ones_own() {
    let log = Log::new("");
    let primaries = [log.primary(1, 1), log.primary(2, 1)];
    (0..4).for_each(|number| _ = primaries[number as usize % 2].write(number, &["done\n"]));
    log.open().set_len(0).unwrap();
    let lines_at = |positions: [u64; 2]| unsettled(positions.map(|it| placed(it, "done\n")).into(), vec![]);
    let first = log.primary(1, 2);
    assert_eq!(first.settle(lines_at([0, 10])), [None, None]);
    first.write(4, &["done\n"; 2]);
    assert_eq!(log.primary(2, 2).settle(lines_at([5, 15])), [None, None]);
}

#[test]
fn nor_are_they_if_the_power_cut_has_taken_the_mark_too() {
    let log = Log::new("");
    log.primary(2, 1).write(0, &["done\n"]);
    log.open().set_len(0).unwrap();
    Mark::new(2, Epoch(1)).remove_all(&log.open());
    log.primary(1, 2).write(0, &["done\n"]);
    assert_eq!(log.primary(2, 2).settle(unsettled(vec![placed(0, "done\n")], vec![])), [None]);
}

#[test]
fn nor_are_they_if_it_has_spared_a_cap_beyond_the_files_end() {
    let log = Log::new("");
    log.primary(2, 1).write(0, &["done\n"]);
    log.primary(1, 1).write(0, &["done\n"]);
    log.open().set_len(0).unwrap();
    let first = log.primary(1, 2);
    assert_eq!(first.settle(unsettled(vec![placed(5, "done\n")], vec![])), [None]);
    first.write(1, &["done\n"]);
    assert_eq!(log.primary(2, 2).settle(unsettled(vec![placed(0, "done\n")], vec![])), [None]);
}

#[test]
fn nothing_is_appended_to_the_beginning_of_another_shards_line() {
    let log = Log::new(&"\n".repeat(4094));
    log.primary(2, 1).write(0, &["other\n"]);
    let earlier = log.primary(1, 1);
    earlier.write(0, &["own\n"]);
    log.primary(2, 1).write(1, &["last\n"]);
    log.open().set_len(4096).unwrap();
    assert_eq!(log.primary(1, 2).settle(unsettled(vec![placed(4100, "own\n")], vec![])), [Some(4100)]);
    let others = vec![placed(4094, "other\n"), placed(4104, "last\n")];
    assert_eq!(log.primary(2, 2).settle(unsettled(others, vec![])), [Some(4094), Some(4104)]);
    assert_eq!(log.text().trim_start(), "other\nown\nlast\n");
}

#[test]
fn what_somebody_has_truncated_stays_gone() {
    let log = Log::new("");
    let anchor = Some(placed(0, "synced\n"));
    let settled =
        log.primary(1, 2).settle(Unsettled { anchor: anchor.clone(), ..unsettled(vec![placed(7, "a\n")], vec![]) });
    assert_eq!((settled, log.text()), (vec![Some(7)], String::new()));
    let around = unsettled(vec![placed(7, "a\n"), placed(0, "b\n")], vec![]);
    assert_eq!(log.primary(1, 3).settle(Unsettled { anchor, ..around }), [Some(7), None]);
}

#[test]
fn a_rotated_log_is_followed_and_its_successor_is_left_alone() {
    let log = Log::new("");
    let rotated = log.path.with_extension("1");
    fs::rename(&log.path, &rotated).unwrap();
    fs::write(&log.path, "").unwrap();
    log.primary(1, 1).write(0, &["a\n"]);
    assert_eq!((fs::read_to_string(&rotated).unwrap(), log.text()), ("a\n".into(), String::new()));
    fs::remove_file(rotated).unwrap();
    let settling = AppendWork::Settle(unsettled(vec![placed(0, "a\n")], vec![]));
    assert_eq!(log.primary(1, 2).carry_out(settling, IN_TIME), AppendOutcome::Unreachable(libc::ENOENT));
}

#[test]
fn closing_frees_the_descriptor_and_every_mark_of_the_shard() {
    let log = Log::new("");
    log.primary(1, 1).write(0, &["a\n"]);
    let successor = log.primary(1, 2);
    successor.settle(unsettled(vec![], numbered(0, &["a\n"])));
    assert!(log.attributes().len() > 1);
    successor.carry_out(AppendWork::Close, IN_TIME);
    assert!(log.attributes().is_empty() && successor.files.0.lock().unwrap().is_empty());
}
