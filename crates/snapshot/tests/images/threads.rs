use std::cell::Cell;
use std::fs;
use std::hint::black_box;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Barrier, mpsc};
use std::thread;
use std::time::Instant;

use upwell_snapshot::Options;

use crate::support::*;

fn thread_names() -> Vec<String> {
    let name = |task: std::io::Result<fs::DirEntry>| fs::read_to_string(task.unwrap().path().join("comm")).unwrap();
    fs::read_dir("/proc/self/task").unwrap().map(name).skip(1).collect()
}

#[test]
fn threads_that_were_computing_go_on_with_their_registers_and_locals() {
    thread_local!(static SEED: Cell<f64> = const { Cell::new(0.0) });
    fn chaos(mut value: f64, mut goes_on: impl FnMut(u64) -> bool) -> (u64, f64) {
        let mut steps = 0;
        while goes_on(steps) {
            (steps, value) = (steps + 1, 3.99 * value * (1.0 - value));
            // A thread that is caught in the vDSO must be let go, and caught again.
            _ = (steps % 64 == 0).then(|| black_box(Instant::now()));
        }
        (steps, value)
    }
    alone(|folder| {
        let (done, started) = (AtomicBool::new(false), Barrier::new(4));
        thread::scope(|scope| {
            let work = |seed| {
                let (done, started) = (&done, &started);
                scope.spawn(move || {
                    SEED.set(seed);
                    started.wait();
                    let (steps, value) = chaos(seed, |_| !done.load(SeqCst));
                    assert_eq!(chaos(SEED.get(), |step| step < steps), (steps, value));
                })
            };
            let threads = [0.1, 0.2, 0.3].map(work);
            started.wait();
            let image = image(folder, || {
                done.store(true, SeqCst);
                threads.into_iter().for_each(|thread| thread.join().unwrap());
            });
            done.store(true, SeqCst);
            assert_resumes(&[&image]);
        });
    });
}

#[test]
fn a_thread_still_owns_the_locks_that_name_it() {
    alone(|folder| {
        let (mut mutex, mut rwlock) = (libc::PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP, libc::PTHREAD_RWLOCK_INITIALIZER);
        let (mut checked, barrier) = (libc::PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP, Barrier::new(2));
        thread::scope(|scope| {
            // SAFETY: the locks do not move, and each is released by the thread that took it.
            unsafe {
                let holder = scope.spawn(|| {
                    let taken = [libc::pthread_mutex_lock(&mut mutex), libc::pthread_rwlock_wrlock(&mut rwlock)];
                    _ = (barrier.wait(), barrier.wait());
                    let again = [libc::pthread_mutex_trylock(&mut mutex), libc::pthread_mutex_unlock(&mut mutex)];
                    let freed = [libc::pthread_rwlock_unlock(&mut rwlock), libc::pthread_rwlock_trywrlock(&mut rwlock)];
                    [taken, again, freed]
                });
                libc::pthread_mutex_lock(&mut checked);
                barrier.wait();
                let image = image(folder, || {
                    barrier.wait();
                    assert_eq!((holder.join().unwrap(), libc::pthread_mutex_unlock(&mut checked)), ([[0; 2]; 3], 0));
                });
                barrier.wait();
                assert_resumes(&[&image]);
            }
        });
    });
}

#[test]
fn a_thread_may_capture_while_the_main_one_waits_for_it() {
    alone(|folder| {
        let path = folder.join("image");
        let check = |_| assert_ne!(rustix::thread::gettid(), rustix::process::getpid());
        thread::scope(|scope| scope.spawn(|| capture(&path, &options(), check).unwrap()).join().unwrap());
        assert_resumes(&[&path]);
    });
}

#[test]
fn a_waiting_thread_comes_back_even_if_it_blocks_signals_and_one_that_is_left_does_not() {
    alone(|folder| {
        let (answer, answers) = mpsc::channel();
        let [_left, carried] = ["engine-1", "pool"].map(|name| {
            let ((ask, asked), answer) = (mpsc::channel::<u32>(), answer.clone());
            let serve = move || {
                // SAFETY: the set is filled before it is read.
                unsafe {
                    let mut all = std::mem::zeroed();
                    libc::sigfillset(&mut all);
                    libc::pthread_sigmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
                }
                asked.iter().for_each(|number| answer.send(number + 1).unwrap());
            };
            thread::Builder::new().name(name.into()).spawn(serve).unwrap();
            ask.send(0).unwrap();
            answers.recv().unwrap();
            ask
        });
        let check = |_| {
            carried.send(41).unwrap();
            assert_eq!((answers.recv(), thread_names()), (Ok(42), vec!["pool\n".into()]));
        };
        let path = folder.join("image");
        capture(&path, &Options { leave_threads: vec!["engine-".into()], ..options() }, check).unwrap();
        assert_resumes(&[&path]);
    });
}

#[test]
fn a_thread_that_cannot_be_stopped_is_declined_by_name() {
    alone(|folder| {
        let (ready, is_ready) = mpsc::channel();
        let deaf = move || {
            // SAFETY: the set is of the size given.
            unsafe { libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_BLOCK, &u64::MAX, 0_usize, 8_usize) };
            ready.send(()).unwrap();
            loop {
                thread::park();
            }
        };
        thread::Builder::new().name("deaf".into()).spawn(deaf).unwrap();
        is_ready.recv().unwrap();
        assert_eq!(why_declined(folder), "its thread \"deaf\" does not stop for signals");
    });
}

#[test]
fn a_restore_waits_for_a_thread_that_has_been_joined_but_has_not_gone() {
    /// A join returns before the kernel closes the thread's own descriptors, and this file is slow to free.
    fn end_slowly() {
        // SAFETY: no descriptor passes between this thread and another.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_FILES) }, 0);
        let file = rustix::fs::memfd_create("ballast", rustix::fs::MemfdFlags::empty()).unwrap();
        rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, 512 << 20).unwrap();
        std::mem::forget(file);
    }
    alone(|folder| {
        let image = image(folder, || {});
        assert_ends_resumed(|| {
            thread::spawn(end_slowly).join().unwrap();
            become_image(&[&image], &[], &[])
        });
    });
}
