use std::fs::{self, File};
use std::io::Read;
use std::mem::MaybeUninit;
use std::os::fd::{FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::process::{PidfdFlags, Signal, getpid, pidfd_open, pidfd_send_signal};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use upwell_snapshot::Tracking;

use crate::support::*;

/// Of a new folder, under the number 2.
fn watcher(folder: &Path) -> (OwnedFd, PathBuf) {
    let (instance, inbox) = (inotify::init(CreateFlags::NONBLOCK).unwrap(), folder.join("inbox"));
    fs::create_dir(&inbox).unwrap();
    ["kept", "written", "removed", "renamed"].iter().for_each(|name| fs::write(inbox.join(name), name).unwrap());
    inotify::remove_watch(&instance, inotify::add_watch(&instance, folder, WatchFlags::CREATE).unwrap()).unwrap();
    upwell_snapshot::note_watched(&inbox);
    let kinds = WatchFlags::CLOSE_WRITE | WatchFlags::DELETE | WatchFlags::MOVE | WatchFlags::DELETE_SELF;
    inotify::add_watch(&instance, &inbox, kinds).unwrap();
    events(&instance);
    (instance, inbox)
}

fn events(instance: &OwnedFd) -> Vec<String> {
    let (mut room, mut events) = ([MaybeUninit::uninit(); 4096], Vec::new());
    let mut reader = inotify::Reader::new(instance, &mut room);
    while let Ok(event) = reader.next() {
        let (kind, _) = (event.events() - ReadFlags::ISDIR).iter_names().next().unwrap();
        events.push(format!("{} {kind} {}", event.wd(), event.file_name().unwrap_or_default().to_str().unwrap()));
    }
    events
}

#[test]
fn a_watcher_is_told_what_was_queued_what_changed_while_it_was_down_and_what_comes_later() {
    alone(|folder| {
        let (instance, inbox) = watcher(folder);
        let mut chain = Chain::begin(folder, Tracking::Scan, options());
        fs::write(inbox.join("brief"), "").unwrap();
        fs::remove_file(inbox.join("brief")).unwrap();
        let queued = ["2 CLOSE_WRITE brief", "2 DELETE brief"];
        chain.take(|| {
            capture(&folder.join("later"), &options(), drop).unwrap();
            let mut told = events(&instance);
            assert_eq!(told.drain(..2).as_slice(), queued);
            told.sort();
            let rest =
                ["CLOSE_WRITE new", "CLOSE_WRITE written", "DELETE removed", "MOVED_FROM renamed", "MOVED_TO moved"];
            assert_eq!(told, rest.map(|it| format!("2 {it}")));
            fs::write(inbox.join("later"), "").unwrap();
            assert_eq!(events(&instance), ["2 CLOSE_WRITE later"]);
        });
        assert_eq!(events(&instance), queued);
        ["new", "written"].iter().for_each(|name| fs::write(inbox.join(name), "").unwrap());
        fs::remove_file(inbox.join("removed")).unwrap();
        fs::rename(inbox.join("renamed"), inbox.join("moved")).unwrap();
        chain.assert_resumes();
    });
}

#[test]
fn a_watcher_is_told_that_its_folder_has_gone() {
    alone(|folder| {
        let (instance, inbox) = watcher(folder);
        let image =
            image(folder, || assert_eq!(events(&instance)[3..], ["2 DELETE written", "2 DELETE_SELF ", "2 IGNORED "]));
        fs::remove_dir_all(inbox).unwrap();
        assert_resumes(&[&image]);
    });
}

#[test]
fn a_watch_follows_a_folder_that_was_renamed_before_the_image() {
    alone(|folder| {
        let (instance, inbox) = watcher(folder);
        fs::rename(inbox, folder.join("outbox")).unwrap();
        let image = image(folder, || {
            fs::write(folder.join("outbox/new"), "").unwrap();
            assert_eq!(events(&instance), ["2 CLOSE_WRITE new"]);
        });
        assert_resumes(&[&image]);
    });
}

#[test]
fn there_is_no_image_while_events_are_queued_that_came_before_the_first_attempt() {
    alone(|folder| {
        let (instance, inbox) = watcher(folder);
        fs::write(inbox.join("early"), "").unwrap();
        why_declined(folder);
        events(&instance);
        assert_resumes(&[&image(folder, || ())]);
    });
}

#[test]
fn timers_signals_and_what_describes_the_process_go_on() {
    alone(|folder| {
        let timer = |first_ns, every_ns| {
            let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::empty()).unwrap();
            let [it_value, it_interval] = [first_ns, every_ns].map(|tv_nsec| Timespec { tv_sec: 0, tv_nsec });
            rustix::time::timerfd_settime(&timer, TimerfdTimerFlags::empty(), &Itimerspec { it_interval, it_value })
                .unwrap();
            File::from(timer)
        };
        let (expired, ticking) = (timer(1, 0), timer(50_000_000, 1_000_000));
        // SAFETY: the set is valid, and the descriptor is new.
        let signals = unsafe {
            let mut set = std::mem::zeroed();
            libc::sigaddset(&mut set, libc::SIGUSR1);
            libc::pthread_sigmask(libc::SIG_BLOCK, &set, std::ptr::null_mut());
            File::from_raw_fd(libc::signalfd(-1, &set, libc::SFD_NONBLOCK))
        };
        let (own, status) =
            (pidfd_open(getpid(), PidfdFlags::empty()).unwrap(), File::open("/proc/self/stat").unwrap());
        let image = image(folder, || {
            [&expired, &ticking, &ticking].iter_mut().for_each(|timer| timer.read_exact(&mut [0; 8]).unwrap());
            pidfd_send_signal(&own, Signal::USR1).unwrap();
            (&signals).read_exact(&mut [0; 128]).unwrap();
            assert!(std::io::read_to_string(&status).unwrap().starts_with(&format!("{} (", std::process::id())));
        });
        assert_resumes(&[&image]);
    });
}
