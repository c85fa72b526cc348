use std::fs::{self, File};
use std::hint::black_box;
use std::io::{Read, Seek, Write};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{ptr, thread};

use upwell_snapshot::{Options, OutputSnapshot, OutputSnapshotter, Refused, Tracking};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::support::*;

const PAGE: usize = 4096;
const WAYS: [Tracking; 3] = [Tracking::Faults, Tracking::Scan, Tracking::Pagemap];

/// Changes a range of memory in every way that a tracker could miss.
struct Churn {
    start: *mut u8,
    file: File,
    step: u64,
}

impl Churn {
    const PAGES: usize = 256;

    fn new(folder: &Path) -> Self {
        fs::write(folder.join("mapped"), nondeterminism(1, Self::PAGES * PAGE)).unwrap();
        let start = map(Self::PAGES * PAGE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1).as_mut_ptr();
        Churn { start, file: File::open(folder.join("mapped")).unwrap(), step: 0 }
    }

    fn below(&mut self, bound: usize) -> usize {
        self.step += 1;
        xxh3_64(&self.step.to_le_bytes()) as usize % bound
    }

    fn change(&mut self) {
        let (pages, first) = (1 + self.below(6), self.below(Self::PAGES - 16));
        let (bytes, writable, fixed) =
            (pages * PAGE, libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_FIXED);
        // SAFETY: all is within the range, which is left mapped and writable.
        unsafe {
            let at = self.start.add(first * PAGE);
            let renew = |bytes| libc::mmap(at.cast(), bytes, writable, fixed | libc::MAP_ANONYMOUS, -1, 0);
            match self.below(12) {
                0 => _ = renew(bytes),
                1 => _ = libc::mmap(at.cast(), bytes, writable, fixed, self.file.as_raw_fd(), (first * PAGE) as i64),
                2 => _ = libc::madvise(at.cast(), bytes, libc::MADV_DONTNEED),
                3 => at.write_bytes(0, bytes),
                4 => _ = libc::pread(self.file.as_raw_fd(), at.cast(), bytes, self.below(999) as i64),
                5 => {
                    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
                    assert_ne!(libc::mremap(at.cast(), PAGE, PAGE, flags, at.add(bytes)), libc::MAP_FAILED);
                    renew(PAGE);
                }
                6 => _ = black_box(at.read_volatile()),
                7 => assert_eq!(in_fork(|| ()), 0),
                _ => *self.start.add(self.below(8 * PAGE)) = self.step as u8,
            }
            *at.add(bytes + PAGE + self.below(PAGE)) ^= 1;
        }
    }

    /// It reads in a fork, so that pages which are absent stay so.
    fn record_digest(&self, path: &Path) {
        assert_eq!(in_fork(|| fs::write(path, self.digest()).unwrap()), 0);
    }

    fn digest(&self) -> [u8; 8] {
        // SAFETY: it is all readable.
        xxh3_64(unsafe { std::slice::from_raw_parts(self.start, Self::PAGES * PAGE) }).to_le_bytes()
    }
}

#[test]
fn a_chain_that_begins_at_a_siblings_image_has_only_what_differs() {
    alone(|folder| {
        let memory = map(2000 * PAGE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1);
        memory.copy_from_slice(&nondeterminism(1, memory.len()));
        let sibling = || {
            memory[..1500 * PAGE].iter_mut().step_by(PAGE).for_each(|byte| *byte ^= 1);
            let only_its_own = black_box(nondeterminism(2, 100 * PAGE));
            capture(&folder.join("base"), &options(), |_| drop(only_its_own)).unwrap();
        };
        assert_eq!(in_fork(sibling), 0);
        memory[500 * PAGE + 9..].iter_mut().step_by(PAGE).for_each(|byte| *byte ^= 2);
        let mut chain =
            Chain { output_snapshotter: OutputSnapshotter::default(), folder, count: 0, options: options() };
        chain.output_snapshotter.begin(&[&fs::read(folder.join("base")).unwrap()]).unwrap();
        for round in 0..3 {
            let expected = xxh3_64(memory);
            assert!(chain.take(|| assert_eq!(xxh3_64(memory), expected)).changed_pages >= 2000);
            // The first keeps no copies of pages that differ so little, so the second has them whole.
            assert_eq!(chain.output_snapshotter.last_delta().len() < 200 * PAGE, round != 1, "{round}");
            chain.assert_resumes();
            memory.iter_mut().step_by(PAGE).for_each(|byte| *byte ^= 4);
        }
    });
}

#[test]
fn huge_pages_are_tracked_as_they_come_split_and_join() {
    const HUGE: usize = 2 << 20;
    const MADV_COLLAPSE: i32 = 25;
    alone(|folder| {
        for way in WAYS {
            let room = map(9 * HUGE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1);
            let start = room.as_ptr().align_offset(HUGE);
            let (memory, mut churn) = (&mut room[start..][..8 * HUGE], Churn::new(folder));
            // SAFETY: the range is mapped, and is this test's own.
            let advise =
                |part: &mut [u8], advice| unsafe { libc::madvise(part.as_mut_ptr().cast(), part.len(), advice) };
            advise(memory, libc::MADV_HUGEPAGE);
            memory[..2 * HUGE].fill(1);
            let (mut chain, expected) = (Chain::begin(folder, way, options()), folder.join("digest"));
            for _ in 0..30 {
                for _ in 0..3 {
                    let (huge, at) = (&mut memory[churn.below(8) * HUGE..][..HUGE], churn.below(HUGE));
                    match churn.below(7) {
                        0 => _ = advise(huge, libc::MADV_DONTNEED),
                        1 => _ = advise(&mut huge[at / PAGE * PAGE..][..PAGE], libc::MADV_DONTNEED),
                        2 => _ = advise(huge, MADV_COLLAPSE),
                        3 => _ = black_box(black_box(&huge)[at]),
                        _ => huge[at] = churn.step as u8,
                    }
                }
                assert_eq!(in_fork(|| fs::write(&expected, xxh3_64(memory).to_le_bytes()).unwrap()), 0);
                chain.take(|| assert_eq!(fs::read(&expected).unwrap(), xxh3_64(memory).to_le_bytes()));
                chain.assert_resumes();
            }
        }
    });
}

#[test]
fn every_start_of_a_chain_folds_to_the_memory_that_there_was() {
    alone(|folder| {
        for way in WAYS {
            let (mut churn, expected) = (Churn::new(folder), folder.join("digest"));
            (0..200).for_each(|_| churn.change());
            let mut chain = Chain::begin(folder, way, options());
            assert_eq!(chain.output_snapshotter.tracking(), Some(way), "this kernel refuses it");
            for _ in 0..60 {
                (0..churn.below(12)).for_each(|_| churn.change());
                churn.record_digest(&expected);
                chain.take(|| assert_eq!(fs::read(&expected).unwrap(), churn.digest()));
                chain.assert_resumes();
            }
        }
    });
}

#[test]
fn pages_that_were_changed_and_then_hidden_or_shared_are_held() {
    alone(|folder| {
        for way in WAYS {
            let hidden = map(4 * PAGE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1);
            let shared = map(PAGE, libc::MAP_SHARED | libc::MAP_ANONYMOUS, -1);
            // SAFETY: nothing reads it while it is hidden.
            let protect = |it: &mut [u8], how| unsafe { libc::mprotect(it.as_mut_ptr().cast(), it.len(), how) };
            let mut chain = Chain::begin(folder, way, options());
            for round in 1..4 {
                protect(hidden, libc::PROT_READ | libc::PROT_WRITE);
                (hidden[PAGE], shared[7]) = (round, round);
                protect(hidden, libc::PROT_NONE);
                chain.take(|| {
                    protect(hidden, libc::PROT_READ);
                    assert_eq!([black_box(&hidden)[PAGE], black_box(&shared)[7]], [round; 2]);
                });
                chain.assert_resumes();
            }
        }
    });
}

#[test]
fn code_that_is_patched_between_two_output_snapshots_and_protected_again_is_held() {
    alone(|folder| {
        fs::write(folder.join("code"), nondeterminism(5, 1 << 20)).unwrap();
        let code = map(1 << 20, libc::MAP_PRIVATE, File::open(folder.join("code")).unwrap().as_raw_fd());
        // SAFETY: nothing writes to it while it is read-only.
        let protect = |it: &mut [u8], how| unsafe { libc::mprotect(it.as_mut_ptr().cast(), it.len(), how) };
        protect(code, libc::PROT_READ);
        let mut chain = Chain::begin(folder, Tracking::Faults, options());
        // The first has been read, and the second never.
        for (place, is_read) in [(9 * PAGE, true), (200 * PAGE, false)] {
            _ = is_read.then(|| black_box(code[place]));
            (0..2).for_each(|_| _ = chain.take(|| ()));
            protect(code, libc::PROT_READ | libc::PROT_WRITE);
            code[place..][..5].copy_from_slice(b"patch");
            protect(code, libc::PROT_READ);
            chain.take(|| assert_eq!(&black_box(&code)[place..][..5], b"patch"));
            chain.assert_resumes();
            // SAFETY: it only goes back to the file's bytes.
            unsafe { libc::madvise(code.as_mut_ptr().cast(), code.len(), libc::MADV_DONTNEED) };
            _ = is_read.then(|| black_box(code[place]));
            chain.take(|| assert!(**black_box(&code) == nondeterminism(5, 1 << 20)));
            chain.assert_resumes();
        }
    });
}

#[test]
fn a_page_that_forks_wipe_is_still_wiped_after_a_restore() {
    alone(|folder| {
        let mut chain = Chain::begin(folder, Tracking::Faults, options());
        chain.take(|| ());
        let page = map(PAGE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1);
        // SAFETY: it changes nothing in this process.
        unsafe { libc::madvise(page.as_mut_ptr().cast(), PAGE, libc::MADV_WIPEONFORK) };
        page[0] = 1;
        chain.take(|| assert_eq!((page[0], in_fork(|| assert_eq!(black_box(&page)[0], 0))), (1, 0)));
        chain.assert_resumes();
    });
}

#[test]
fn a_small_change_makes_a_small_delta_and_only_written_pages_are_compared() {
    alone(|folder| {
        let mut large = nondeterminism(2, 64 << 20);
        let mut chain = Chain::begin(folder, Tracking::Faults, options());
        for round in 0..20 {
            black_box(&mut large)[40 << 20] = round;
            let before = chain.output_snapshotter.chain_bytes();
            let figures = chain.take(|| assert_eq!(large[40 << 20], 19));
            let bytes = chain.output_snapshotter.chain_bytes() - before;
            assert!(round < 5 || (bytes < 3000 && figures.compared_pages < 100), "{bytes} bytes, {figures:?}");
        }
        chain.assert_resumes();
    });
}

#[test]
fn open_files_go_on_from_the_last_output_snapshot_even_where_they_are_gone() {
    alone(|folder| {
        let mut chain = Chain::begin(folder, Tracking::Faults, options());
        fs::write(folder.join("input"), "abcdef").unwrap();
        let (mut input, mut log) =
            (File::open(folder.join("input")).unwrap(), File::create(folder.join("log")).unwrap());
        for line in ["one ", "two "] {
            log.write_all(line.as_bytes()).unwrap();
            input.seek_relative(2).unwrap();
            chain.take(|| _ = std::io::copy(&mut input, &mut log).unwrap());
        }
        ["input", "log"].iter().for_each(|name| fs::remove_file(folder.join(name)).unwrap());
        chain.assert_resumes();
        assert_eq!(fs::read_to_string(folder.join("log")).unwrap(), "one two ef");
    });
}

#[test]
fn an_output_snapshot_keeps_the_locks_that_the_process_holds() {
    alone(|folder| {
        let lock = |file: &File| rustix::fs::fcntl_lock(file, rustix::fs::FlockOperation::NonBlockingLockExclusive);
        let held = File::create(folder.join("locked")).unwrap();
        lock(&held).unwrap();
        let mut chain =
            Chain::begin(folder, Tracking::Faults, Options { locked_descriptors: vec![held.as_raw_fd()], ..options() });
        chain.take(|| ());
        assert_eq!(in_fork(|| assert!(lock(&File::create(folder.join("locked")).unwrap()).is_err())), 0);
    });
}

#[test]
fn a_declined_output_snapshot_leaves_the_chain_whole_and_a_missing_delta_is_refused() {
    alone(|folder| {
        let mut chain = Chain::begin(folder, Tracking::Faults, options());
        let mut count = Box::new(1);
        chain.take(|| ());
        let gauge = File::open("/proc/thread-self/stat").unwrap();
        *black_box(&mut *count) = 2;
        // SAFETY: nothing is left out.
        let declined = unsafe { chain.output_snapshotter.take(&options(), &[]) }.unwrap_err();
        assert!(declined.to_string().contains("describes this machine"));
        drop(gauge);
        chain.take(|| ());
        chain.take(|| assert_eq!(*black_box(&*count), 2));
        chain.assert_resumes();

        let (base, deltas) = (fs::read(folder.join("base")).unwrap(), deltas(folder));
        // SAFETY: the test made them.
        let trial =
            |deltas: &[&[u8]]| unsafe { upwell_snapshot::try_restore(&[&base], deltas, None) }?.wait().map(drop);
        assert_eq!(trial(&[&deltas[0], &deltas[1]]), Ok(()));
        assert_eq!(
            trial(&[&deltas[0], &deltas[2]]),
            Err(Refused::Damaged("a delta is missing or out of order".into()))
        );
    });
}

#[test]
fn an_output_snapshot_needs_no_lock_of_the_allocator_and_a_wait_does_not_notice_it() {
    alone(|folder| {
        let mut chain = Chain::begin(folder, Tracking::Faults, options());
        let (reader, mut writer) = std::io::pipe().unwrap();
        let waiter = thread::spawn(move || {
            let mut polled = [rustix::event::PollFd::new(&reader, rustix::event::PollFlags::IN)];
            (rustix::event::poll(&mut polled, None), reader)
        });
        thread::spawn(|| (0..usize::MAX).for_each(|round: usize| drop(black_box(vec![1_u8; 2000 + round % 99_999]))));
        thread::sleep(Duration::from_millis(50));
        (0..200).for_each(|_| _ = chain.take(|| ()));
        writer.write_all(b"!").unwrap();
        assert_eq!(waiter.join().unwrap().0, Ok(1));
    });
}

#[test]
fn output_snapshots_neither_shorten_a_sleep_nor_keep_it_from_ending() {
    alone(|folder| {
        let mut chain = Chain::begin(folder, Tracking::Faults, options());
        // SAFETY: they only sleep.
        let sleeps: [fn() -> i32; 2] = [|| unsafe { libc::usleep(1_000_000) }, || unsafe { libc::sleep(1) as i32 }];
        let began = Instant::now();
        let sleepers = sleeps.map(|sleep| thread::spawn(move || (sleep(), began.elapsed().as_secs())));
        while !sleepers.iter().all(|sleeper| sleeper.is_finished()) {
            assert!(began.elapsed().as_secs() < 20);
            thread::sleep(Duration::from_millis(100));
            chain.take(|| ());
        }
        assert!(
            sleepers.map(|sleeper| sleeper.join().unwrap()).iter().all(|(left, seconds)| *left == 0 && *seconds > 0)
        );
    });
}

#[test]
fn a_change_that_is_too_large_for_a_delta_ends_the_chain() {
    alone(|folder| {
        let mut chain = Chain::begin(folder, Tracking::Faults, options());
        let _large = black_box(vec![1_u8; 300 << 20]);
        // SAFETY: nothing is left out.
        let declined = unsafe { chain.output_snapshotter.take(&options(), &[]) }.unwrap_err();
        assert!(declined.to_string().contains("too much has changed") && !chain.output_snapshotter.has_base());
    });
}

/// Threads race to fold the clock into one state. Its value is shown only after an output snapshot that has it, and a
/// restored process must have every value that was shown in its history.
fn race(folder: &Path, way: Tracking) -> ! {
    static HISTORY: Mutex<Vec<u64>> = Mutex::new(Vec::new());
    static UNLOCKED: AtomicU64 = AtomicU64::new(0);
    let mut chain = Chain::begin(folder, way, options());
    let began = Instant::now();
    let step = move || {
        let mut history = HISTORY.lock().unwrap();
        let (last, seed) = (history.last().copied().unwrap_or(0), began.elapsed().as_nanos() as u64);
        history.push(xxh3_64_with_seed(&last.to_le_bytes(), seed ^ UNLOCKED.load(SeqCst)));
    };
    for number in 0..3 {
        thread::spawn(move || {
            for round in 0_usize.. {
                let scratch = black_box(vec![round as u8; 1 + round * 7919 % 300_000]);
                (0..300)
                    .for_each(|_| UNLOCKED.store(UNLOCKED.load(SeqCst) ^ began.elapsed().as_nanos() as u64, SeqCst));
                if number == 0 {
                    thread::spawn(step).join().unwrap()
                } else {
                    step()
                }
                assert!(scratch.iter().all(|byte| *byte == round as u8));
                thread::sleep(Duration::from_micros(100));
            }
        });
    }
    loop {
        let newest = HISTORY.lock().map(|history| history.last().map(|last| (history.len() - 1, *last))).unwrap();
        // SAFETY: nothing is left out.
        match unsafe { chain.output_snapshotter.take(&options(), &chain.count.to_le_bytes()) }.unwrap() {
            OutputSnapshot::Taken(delta) => {
                keep(folder, chain.count, delta.bytes);
                let mut shown = File::options().append(true).create(true).open(folder.join("shown")).unwrap();
                newest.inspect(|(place, value)| shown.write_all(format!("{place} {value}\n").as_bytes()).unwrap());
            }
            OutputSnapshot::Resumed(resumed) => {
                assert!(resumed.attachments.into_iter().eq((0..=chain.count).map(usize::to_le_bytes)));
                let history = HISTORY.lock().unwrap();
                for line in fs::read_to_string(folder.join("shown")).unwrap().lines() {
                    let (place, value) = line.split_once(' ').unwrap();
                    assert_eq!(history[place.parse::<usize>().unwrap()].to_string(), value);
                }
                rustix::io::write(&resumed.descriptors[0], b"+").unwrap();
            }
        }
        chain.count += 1;
    }
}

#[test]
fn racing_threads_that_are_killed_at_random_agree_with_all_that_they_have_shown() {
    alone(|root| {
        let kills = std::env::var("UPWELL_KILLS").map_or(15, |kills| kills.parse().unwrap());
        for way in WAYS {
            let folder = &root.join(format!("{way:?}"));
            fs::create_dir(folder).unwrap();
            for life in 0..=kills {
                let (mut reader, writer) = std::io::pipe().unwrap();
                let shown = || fs::metadata(folder.join("shown")).map_or(0, |file| file.len());
                let shown_before = shown();
                // SAFETY: there is one thread, and the child never returns.
                let child = unsafe { libc::fork() };
                if child == 0 && life == 0 {
                    drop((reader, writer));
                    race(folder, way);
                } else if child == 0 {
                    panic!("{}", become_chain(folder, &[writer.as_raw_fd()]));
                }
                drop(writer);
                assert_eq!(reader.read(&mut [0]).unwrap(), usize::from(life > 0), "it failed its check");
                let deadline = Instant::now() + Duration::from_secs(20);
                while shown() == shown_before {
                    assert!(Instant::now() < deadline, "it does not go on");
                    thread::sleep(Duration::from_millis(1));
                }
                thread::sleep(Duration::from_micros(xxh3_64(&[life as u8]) % 20_000));
                let mut status = 0;
                // SAFETY: it is this process's child.
                unsafe { (libc::kill(child, libc::SIGKILL), libc::waitpid(child, ptr::from_mut(&mut status), 0)) };
                assert_eq!(status, libc::SIGKILL);
            }
        }
    });
}

#[test]
fn a_chain_begins_at_an_image_that_was_taken_long_before_and_leans_on_another() {
    alone(|folder| {
        let mut values = nondeterminism(3, 1 << 20);
        let first = capture(&folder.join("first"), &options(), drop).unwrap().index;
        let mut output_snapshotter = OutputSnapshotter::default();
        output_snapshotter.begin(&[&first]).unwrap();
        let mut chain = Chain { output_snapshotter, folder, count: 0, options: options() };
        chain.take(|| ());
        let second =
            capture(&folder.join("base"), &Options { earlier: vec![&first], ..options() }, drop).unwrap().index;
        black_box(&mut values)[500_000] = 7;
        chain.take(|| ());
        chain.output_snapshotter.begin(&[&second, &first]).unwrap();
        chain.count = 0;
        chain.take(|| assert_eq!((values[500_000], &values[..1000]), (7, &nondeterminism(3, 1000)[..])));
        let [base, first, delta] = ["base", "first", "delta-0"].map(|name| fs::read(folder.join(name)).unwrap());
        assert_ends_resumed(|| {
            // SAFETY: the test made them.
            unsafe { upwell_snapshot::restore(&[&base, &first], &[&delta], None, &[], &[], &[]) }.unwrap_err()
        });
    });
}
