use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use rustix::event::{EventfdFlags, Timespec, epoll, eventfd};
use upwell_snapshot::Options;

use crate::support::*;

fn next(mut from: impl Read, bytes: usize) -> String {
    let mut read = vec![0; bytes];
    from.read_exact(&mut read).unwrap();
    String::from_utf8(read).unwrap()
}

#[test]
fn files_go_on_from_their_offsets_which_only_duplicates_share() {
    alone(|folder| {
        fs::write(folder.join("data"), "abcdefgh").unwrap();
        let [file, apart] = [(); 2].map(|()| File::open(folder.join("data")).unwrap());
        let duplicate = file.try_clone().unwrap();
        assert_eq!([next(&file, 2), next(&apart, 2)], ["ab", "ab"]);
        let image = image(folder, || assert_eq!([&file, &duplicate, &apart].map(|it| next(it, 2)), ["cd", "ef", "cd"]));
        next(&file, 3);
        assert_resumes(&[&image]);
    });
}

#[test]
fn a_log_goes_on_where_it_is_and_is_made_anew_where_it_is_not_and_goes_on_at_the_end_of_its_successor() {
    alone(|folder| {
        let (path, before) = (folder.join("logs/log"), "before ".repeat(1000));
        fs::create_dir(folder.join("logs")).unwrap();
        let mut log = File::create(&path).unwrap();
        log.write_all(before.as_bytes()).unwrap();
        let image = image(folder, || (&log).write_all(b"after").unwrap());
        log.write_all(b"aft").unwrap();
        for _present_then_absent in 0..2 {
            assert_resumes(&[&image]);
            assert_eq!(fs::read_to_string(&path).unwrap(), before.clone() + "after");
            fs::remove_dir_all(folder.join("logs")).unwrap();
        }
        fs::create_dir(folder.join("logs")).unwrap();
        fs::write(&path, "rotated ").unwrap();
        assert_resumes(&[&image]);
        assert_eq!(fs::read_to_string(&path).unwrap(), "rotated after");
    });
}

#[test]
fn an_input_is_read_on_though_it_has_been_replaced_or_removed_before_or_after_the_image() {
    alone(|folder| {
        let [early, replaced, removed] = ["early", "replaced", "removed"].map(|name| {
            fs::write(folder.join(name), "abcd").unwrap();
            File::open(folder.join(name)).unwrap()
        });
        fs::remove_file(folder.join("early")).unwrap();
        let read = || [&early, &replaced, &removed].map(|file| next(file, 2));
        assert_eq!(read(), ["ab"; 3]);
        let image = image(folder, || {
            assert_eq!((read(), (&early).read(&mut [0]).unwrap()), (["cd"; 3].map(String::from), 0));
            capture(&folder.join("later"), &options(), drop).unwrap();
        });
        fs::write(folder.join("next"), "wxyz").unwrap();
        fs::rename(folder.join("next"), folder.join("replaced")).unwrap();
        fs::remove_file(folder.join("removed")).unwrap();
        assert_resumes(&[&image]);
    });
}

#[test]
fn an_input_that_has_been_changed_in_place_is_still_followed() {
    alone(|folder| {
        fs::write(folder.join("feed"), "old").unwrap();
        let feed = File::open(folder.join("feed")).unwrap();
        let image = image(folder, || assert_eq!(next(&feed, 5), "newer"));
        fs::write(folder.join("feed"), "newer").unwrap();
        assert_resumes(&[&image]);
    });
}

#[test]
fn a_working_folder_that_has_gone_is_made_again() {
    alone(|folder| {
        let scratch = folder.join("scratch");
        fs::create_dir(&scratch).unwrap();
        std::env::set_current_dir(&scratch).unwrap();
        let image = image(folder, || assert_eq!(std::env::current_dir().unwrap(), scratch));
        std::env::set_current_dir(folder).unwrap();
        fs::remove_dir(&scratch).unwrap();
        assert_resumes(&[&image]);
    });
}

#[test]
fn a_descriptor_that_was_left_fails_and_its_number_is_not_used_again() {
    alone(|folder| {
        let (ours, _theirs) = UnixStream::pair().unwrap();
        let (path, leave_descriptors) = (folder.join("image"), vec![ours.as_raw_fd(), _theirs.as_raw_fd()]);
        let check = |_| {
            let _other = File::create(folder.join("other")).unwrap();
            assert_eq!(rustix::io::write(&ours, b"stray"), Err(rustix::io::Errno::BADF));
        };
        capture(&path, &Options { leave_descriptors, ..options() }, check).unwrap();
        assert_resumes(&[&path]);
    });
}

#[test]
fn an_event_loops_own_channels_come_back_joined_with_what_was_in_them() {
    alone(|folder| {
        let ((one, other), (reader, writer)) = (UnixStream::pair().unwrap(), std::io::pipe().unwrap());
        let (counter, set) =
            (eventfd(3, EventfdFlags::SEMAPHORE).unwrap(), epoll::create(epoll::CreateFlags::empty()).unwrap());
        epoll::add(&set, &one, epoll::EventData::new_u64(77), epoll::EventFlags::IN).unwrap();
        one.set_nonblocking(true).unwrap();
        (&one).write_all(b"to other").unwrap();
        (&writer).write_all(b"piped").unwrap();
        let ready = || {
            let mut events = Vec::with_capacity(4);
            epoll::wait(&set, rustix::buffer::spare_capacity(&mut events), Some(&Timespec::default())).unwrap();
            events.iter().map(|event| { event.data }.u64()).collect::<Vec<_>>()
        };
        let check = || {
            assert_eq!([next(&other, 8), next(&reader, 5)], ["to other", "piped"]);
            assert_eq!((ready(), (&one).read(&mut [0]).unwrap_err().kind()), (vec![], std::io::ErrorKind::WouldBlock));
            (&other).write_all(b"!").unwrap();
            assert_eq!(ready(), [77]);
            let mut count = [0; 8];
            rustix::io::read(&counter, &mut count).unwrap();
            assert_eq!(u64::from_ne_bytes(count), 1);
        };
        let image = image(folder, check);
        check();
        assert_resumes(&[&image]);
    });
}

#[test]
fn what_cannot_be_opened_again_is_declined_by_name() {
    alone(|folder| {
        let declines = |held: &dyn AsRawFd, why: &str| {
            let said = why_declined(folder);
            assert!(
                said.starts_with(&format!("its descriptor {} (", held.as_raw_fd())) && said.contains(why),
                "{said}"
            );
        };
        declines(&TcpListener::bind("127.0.0.1:0").unwrap(), "leads out of the process");
        let (reader, _) = std::io::pipe().unwrap();
        declines(&{ reader }, "leads out of the process");
        let (socket, other_end) = UnixStream::pair().unwrap();
        drop(other_end);
        declines(&{ socket }, "leads out of the process");
        declines(&tempfile::tempfile().unwrap(), "is open for both reading and writing");
        declines(&File::open("/proc/thread-self/stat").unwrap(), "describes this machine");
        let database = File::options().read(true).write(true).create_new(true).open(folder.join("database")).unwrap();
        declines(&database, "database) is open for both reading and writing");
        database.lock().unwrap();
        declines(&database, "holds a lock");
    });
}

#[test]
fn a_trial_does_not_keep_a_lock_that_the_process_gives_up() {
    alone(|folder| {
        let image = std::fs::read(image(folder, || ())).unwrap();
        let lock = || File::create(folder.join("database")).ok().filter(|file| file.try_lock().is_ok());
        let held = lock().unwrap();
        // SAFETY: the test made it.
        let trial = unsafe { upwell_snapshot::try_restore(&[&image], &[], None) }.unwrap();
        drop(held);
        assert!(lock().is_some());
        trial.wait().unwrap();
    });
}
