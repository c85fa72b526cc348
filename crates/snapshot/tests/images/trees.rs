//! Processes that have children.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use upwell_snapshot::{Options, Tracking, ids};

use crate::support::*;

struct Shell(Child, BufReader<ChildStdout>);

impl Shell {
    #[allow(clippy::zombie_processes, reason = "it ends with its input")]
    fn start() -> Self {
        let mut child = Command::new("sh").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let answers = BufReader::new(child.stdout.take().unwrap());
        let mut shell = Shell(child, answers);
        shell.ask("echo");
        shell
    }

    fn tell(&mut self, line: &str) {
        self.0.stdin.as_ref().unwrap().write_all(format!("{line}\n").as_bytes()).unwrap();
    }

    fn answer(&mut self) -> String {
        (&mut self.1).lines().next().unwrap().unwrap()
    }

    fn ask(&mut self, line: &str) -> String {
        self.tell(line);
        self.answer()
    }
}

fn with_children<'a>() -> Options<'a> {
    Options { carries_children: true, ..options() }
}

fn status_of(known: u32) -> i32 {
    let mut status = 0;
    // SAFETY: it is a valid place to write.
    assert!(unsafe { libc::waitpid(ids::present(known as i32), &mut status, 0) } > 0);
    status
}

#[test]
fn a_program_comes_back_with_its_state_and_what_was_in_its_pipes() {
    alone(|folder| {
        let (mut shell, path) = (Shell::start(), folder.join("image"));
        assert_eq!(shell.ask("n=41; cd /usr; umask 27; trap 'echo caught' USR1; echo set"), "set");
        shell.tell("echo unread");
        let check = |_| {
            assert_eq!(shell.answer(), "unread");
            assert_eq!(shell.ask("echo $((n + 1)) $(/bin/pwd) $(umask)"), "42 /usr 0027");
            assert_eq!(shell.ask("kill -USR1 $$"), "caught");
            assert_eq!(shell.ask("read name < /proc/$$/comm; echo $name"), "sh");
            shell.tell("exit 7");
            assert_eq!(libc::WEXITSTATUS(status_of(shell.0.id())), 7);
        };
        capture(&path, &with_children(), check).unwrap();
        assert_eq!((shell.answer(), shell.ask("echo $n")), ("unread".into(), "41".into()));
        shell.0.kill().unwrap();
        shell.0.wait().unwrap();
        trial(&[&std::fs::read(&path).unwrap()]).unwrap();
        assert_resumes(&[&path]);
    });
}

#[test]
fn a_program_that_waits_for_its_child_is_told_of_its_end_after_two_restores() {
    alone(|folder| {
        let (mut shell, [first, second]) = (Shell::start(), ["first", "second"].map(|name| folder.join(name)));
        assert_eq!(shell.ask("sh -c 'echo waiting; read code; exit $code'; echo ended $?"), "waiting");
        let check = |_| assert_eq!(shell.ask("9"), "ended 9");
        capture(&first, &with_children(), |_| _ = capture(&second, &with_children(), check).unwrap()).unwrap();
        assert_resumes(&[&first]);
        assert_resumes(&[&second]);
    });
}

#[test]
#[allow(clippy::zombie_processes, reason = "the restored process waits for it")]
fn a_child_that_has_ended_keeps_its_status() {
    alone(|folder| {
        use rustix::process::{WaitId, WaitIdOptions, waitid};
        let (child, path) = (Command::new("sh").args(["-c", "kill $$"]).spawn().unwrap(), folder.join("image"));
        waitid(WaitId::All, WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        capture(&path, &with_children(), |_| assert_eq!(libc::WTERMSIG(status_of(child.id())), libc::SIGTERM)).unwrap();
        assert_resumes(&[&path]);
    });
}

#[test]
fn a_childs_racing_threads_agree_with_the_shared_memory_at_every_output_snapshot() {
    alone(|folder| {
        let shared = map(4096, libc::MAP_SHARED | libc::MAP_ANONYMOUS, -1);
        // SAFETY: it is aligned zeros, which stay mapped.
        let [errors, counts @ ..] = unsafe { &*shared.as_ptr().cast::<[AtomicU64; 4]>() };
        // SAFETY: the process has one thread, and the child is killed as that ends.
        if unsafe { libc::fork() == 0 && libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) == 0 } {
            let count = |shown: &'static AtomicU64| {
                let (mut own, mut real) = (vec![0_u64; 1 << 14], 0_f64);
                for step in 0_usize.. {
                    own[step * 521 % (1 << 14)] += 1;
                    real += 1.0;
                    let sum = own.iter().sum::<u64>();
                    errors.fetch_add((shown.fetch_add(1, SeqCst) + 1 != sum || real != sum as f64).into(), SeqCst);
                    std::hint::black_box(std::time::Instant::now());
                }
            };
            let threads: Vec<_> = counts.iter().map(|shown| std::thread::spawn(move || count(shown))).collect();
            threads.into_iter().for_each(|thread| thread.join().unwrap());
        }
        let await_progress = || {
            for count in counts {
                let before = count.load(SeqCst);
                while count.load(SeqCst) < before + 3 {
                    std::thread::yield_now();
                }
            }
            assert_eq!(errors.load(SeqCst), 0);
        };
        for tracking in [Tracking::Faults, Tracking::Scan, Tracking::Pagemap] {
            await_progress();
            let mut chain = Chain::begin(folder, tracking, with_children());
            for _ in 0..5 {
                await_progress();
                chain.take(await_progress);
                chain.assert_resumes();
            }
        }
    });
}

#[test]
fn a_fork_shares_its_parents_pages_again_but_for_those_that_either_has_changed() {
    alone(|folder| {
        const BYTES: usize = 32 << 20;
        let (data, path) = (map(BYTES, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1), folder.join("image"));
        data[4096..].fill(1);
        let (mut link, mut childs_link) = UnixStream::pair().unwrap();
        // SAFETY: the process has one thread, and the child ends with its link.
        let child = unsafe { libc::fork() };
        if child == 0 {
            drop(link);
            data[4096] = 2;
            while childs_link.read_exact(&mut [0]).is_ok() {
                childs_link.write_all(&[0, 1, 2, 3].map(|page| data[page * 4096])).unwrap();
            }
            // SAFETY: it only ends the process.
            unsafe { libc::_exit(0) }
        }
        (data[0], data[2 * 4096]) = (3, 4);
        let check = |_| {
            let mut seen = [0; 4];
            link.write_all(&[0]).and_then(|()| link.read_exact(&mut seen)).unwrap();
            assert_eq!((seen, [0, 1, 2, 3].map(|page| data[page * 4096])), ([0, 2, 1, 1], [3, 1, 4, 1]));
            let summary = std::fs::read_to_string(format!("/proc/{}/smaps_rollup", ids::present(child))).unwrap();
            let shared_kb = summary.split("Shared_Dirty:").nth(1).unwrap().split_whitespace().next().unwrap();
            assert!(shared_kb.parse::<usize>().unwrap() << 10 > BYTES * 3 / 4);
        };
        capture(&path, &with_children(), check).unwrap();
        assert_resumes(&[&path]);
    });
}
