use std::fs::{self, File};
use std::hint::black_box;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::{MemfdFlags, memfd_create};
use upwell_snapshot::Options;

use crate::support::*;

const PAGE: usize = 4096;

#[test]
fn a_restored_process_has_its_memory_as_of_the_pause() {
    alone(|folder| {
        let mut data = nondeterminism(1, 3 << 20);
        let address = data.as_mut_ptr();
        let image =
            image(folder, || assert!(black_box(&data) == &nondeterminism(1, 3 << 20) && data.as_ptr() == address));
        black_box(&mut data).fill(0);
        assert_resumes(&[&image]);
    });
}

#[test]
fn it_is_given_the_note_and_descriptors_of_its_restorer() {
    alone(|folder| {
        let path = folder.join("image");
        let check = |mut resumed: upwell_snapshot::Resumed| {
            let mut said = String::new();
            File::from(resumed.descriptors.remove(0)).read_to_string(&mut said).unwrap();
            assert_eq!((&resumed.note[..], &said[..]), (&b"a note"[..], "by pipe"));
        };
        capture(&path, &options(), check).unwrap();
        assert_ends_resumed(|| {
            let (reader, mut writer) = std::io::pipe().unwrap();
            writer.write_all(b"by pipe").unwrap();
            become_image(&[&path], b"a note", &[reader.as_raw_fd()])
        });
    });
}

#[test]
fn its_heap_grows_its_clocks_run_and_its_signals_are_handled() {
    static HEARD: AtomicBool = AtomicBool::new(false);
    extern "C" fn hear(_: i32) {
        HEARD.store(true, SeqCst);
    }
    alone(|folder| {
        // SAFETY: the handler only sets a flag, and the heap is only made larger.
        let (listen, grow) = unsafe { (|with| libc::signal(libc::SIGUSR1, with), || libc::sbrk(1 << 20).addr()) };
        listen(hear as *const () as usize);
        let (heap_end, began) = (grow() + (1 << 20), SystemTime::now());
        let image = image(folder, || {
            assert!((heap_end..heap_end + (1 << 30)).contains(&grow()));
            let now = Instant::now();
            std::thread::sleep(Duration::from_millis(2));
            assert!(now.elapsed() >= Duration::from_millis(2) && SystemTime::now() > began);
            // SAFETY: it has a handler.
            unsafe { libc::raise(libc::SIGUSR1) };
            assert!(HEARD.load(SeqCst));
            assert!(std::panic::catch_unwind(|| std::panic::resume_unwind(Box::new(()))).is_err());
        });
        listen(libc::SIG_DFL);
        assert_resumes(&[&image]);
    });
}

#[test]
fn a_restored_process_can_be_captured_again_and_again() {
    alone(|folder| {
        let path = folder.join("image");
        let take = |generation: u8| {
            let out = File::create(&path).unwrap();
            // SAFETY: nothing is left out.
            match unsafe { upwell_snapshot::capture(std::os::fd::AsFd::as_fd(&out), &options()) }.unwrap() {
                upwell_snapshot::Captured::Writing(writer) => {
                    std::process::exit(writer.wait().map_or(0, |_| generation.into()))
                }
                upwell_snapshot::Captured::Resumed(_) => black_box(SystemTime::now()),
            }
        };
        assert_eq!(in_fork(|| (1..=6).for_each(|generation| _ = take(generation))), 1);
        for generation in 2..=6 {
            assert_eq!(in_fork(|| panic!("{}", become_image(&[&path], &[], &[]))), generation);
        }
    });
}

#[test]
fn protected_pages_keep_their_contents_and_their_protection() {
    alone(|folder| {
        let page = map(PAGE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1);
        page.fill(7);
        let start = page.as_mut_ptr();
        // SAFETY: the page is read only once it is readable again, or in a fork that is meant to die of it.
        let (protect, read) = unsafe { (|how| libc::mprotect(start.cast(), PAGE, how), || start.read_volatile()) };
        protect(libc::PROT_NONE);
        assert_resumes(&[&image(folder, || {
            assert_eq!(in_fork(|| _ = read()), -libc::SIGSEGV);
            protect(libc::PROT_READ);
            assert_eq!(read(), 7);
        })]);
    });
}

#[test]
fn a_mapped_file_keeps_the_changes_made_to_it_even_if_they_are_zeros_or_it_is_deleted() {
    alone(|folder| {
        let [kept, deleted] = ["kept", "deleted"].map(|name| {
            fs::write(folder.join(name), [1; 2 * PAGE]).unwrap();
            let pages = map(2 * PAGE, libc::MAP_PRIVATE, File::open(folder.join(name)).unwrap().as_raw_fd());
            pages[PAGE..].fill(0);
            &*pages
        });
        fs::remove_file(folder.join("deleted")).unwrap();
        let expected = [[1; PAGE], [0; PAGE]].concat();
        assert_resumes(&[&image(folder, || assert!(black_box(kept) == expected && black_box(deleted) == expected))]);
    });
}

#[test]
fn memory_that_is_shared_with_others_is_declined_unless_it_is_left_and_then_chosen_parts_come_back() {
    alone(|folder| {
        let store = File::from(memfd_create("the-store", MemfdFlags::empty()).unwrap());
        store.set_len(8 * PAGE as u64).unwrap();
        let memory = map(8 * PAGE, libc::MAP_SHARED, store.as_raw_fd());
        memory.fill(9);
        drop(store);
        assert!(why_declined(folder).starts_with("its mapping of /memfd:the-store"));

        let (path, viewed) = (folder.join("image"), memory[PAGE + 8..3 * PAGE + 8].as_ptr_range());
        let copy_ranges = Vec::from_iter(Some(viewed.start.addr()..viewed.end.addr()));
        let check = |_| {
            assert!(black_box(&memory[PAGE..4 * PAGE]).iter().all(|&byte| byte == 9));
            assert_eq!(in_fork(|| _ = black_box(black_box(&memory)[5 * PAGE])), -libc::SIGSEGV);
        };
        capture(&path, &Options { leave_mappings: vec!["the-store".into()], copy_ranges, ..options() }, check).unwrap();
        black_box(memory).fill(0);
        assert_resumes(&[&path]);
    });
}

#[test]
fn anonymous_shared_memory_is_as_it_was_and_is_still_shared_with_later_children() {
    alone(|folder| {
        let memory = map(PAGE, libc::MAP_SHARED | libc::MAP_ANONYMOUS, -1);
        memory[0] = 1;
        let image = image(folder, || {
            in_fork(|| black_box(&mut *memory)[0] += 1);
            assert_eq!(black_box(&memory)[0], 2);
        });
        black_box(memory)[0] = 50;
        assert_resumes(&[&image]);
    });
}

#[test]
fn memory_that_is_hidden_from_forks_is_declined() {
    alone(|folder| {
        let page = map(PAGE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1);
        // SAFETY: no fork reads it.
        unsafe { libc::madvise(page.as_mut_ptr().cast(), PAGE, libc::MADV_DONTFORK) };
        assert!(why_declined(folder).ends_with("is hidden from forks"));
    });
}

#[test]
fn a_process_with_a_child_is_declined() {
    alone(|folder| {
        let mut child = std::process::Command::new("true").spawn().unwrap();
        assert_eq!(why_declined(folder), "it has a child process, which an image cannot hold");
        child.wait().unwrap();
        image(folder, || {});
    });
}
