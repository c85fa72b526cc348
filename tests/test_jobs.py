"""Scripts that are submitted as jobs."""

import gzip
import os
import platform
import signal
import subprocess
import textwrap

import pytest

from support import is_running, run_upwell, until, write_files
from upwell._commands import jobs
from upwell._commands.script_output import Ending, Follower
from upwell._core import marks


def write(path, source):
    path.write_text(textwrap.dedent(source))
    return path


def test_a_job_runs_as_main_with_its_arguments_and_gives_its_output_and_status(shared_cluster, tmp_path):
    write(tmp_path / "beside.py", "FACTOR = 3")
    source = """
        import os, sys, beside, upwell

        @upwell.remote
        def scale(number):
            return number * beside.FACTOR, os.environ["COLOUR"]

        if __name__ == "__main__":
            with upwell.init(num_cpus=64, namespace="jobs", runtime_env={"env_vars": {"COLOUR": "red"}}):
                print(sys.argv[1:], upwell.get(scale.remote(2)), upwell.get_runtime_context().namespace)
            os.system("echo from a child >&2")
            sys.exit(5)
    """
    script = write(tmp_path / "job.py", source)
    job = shared_cluster.command("submit", script, "--wait", "-x").strip()
    script.unlink()
    for _ in range(2):
        done = run_upwell("wait", job, "--address", shared_cluster.address)
        assert (done.returncode, done.stdout, done.stderr) == (
            5,
            "['--wait', '-x'] (6, 'red') jobs\n",
            "from a child\n",
        )


def test_a_job_that_raises_shows_its_traceback(shared_cluster, tmp_path):
    script = write(tmp_path / "job.py", "print('so far')\nraise KeyError('oops')")
    done = run_upwell("submit", "--wait", "--address", shared_cluster.address, script)
    assert (done.returncode, done.stdout) == (1, "so far\n")
    assert f'File "{script}", line 2' in done.stderr and "raise KeyError('oops')" in done.stderr


def test_a_missing_script_or_an_unknown_job_is_a_clear_error(shared_cluster, tmp_path):
    done = run_upwell("submit", "--address", shared_cluster.address, tmp_path / "missing.py")
    assert done.returncode == 1 and done.stderr.startswith("upwell: ") and "missing.py" in done.stderr
    done = run_upwell("wait", "--address", shared_cluster.address, "00000001" + "0" * 40)
    assert done.returncode == 1 and "expired" in done.stderr


def test_a_job_outlives_the_node_that_it_was_submitted_at_and_the_one_that_it_ran_on(own_cluster, tmp_path):
    source = """
        import pathlib, random, sys, time, upwell
        folder = pathlib.Path(sys.argv[1])
        upwell.init()

        @upwell.remote
        class Sum:
            total = 0

            def add(self, number):
                self.total += number
                return self.total

        @upwell.remote
        def square(number):
            with open(folder / "runs", "a") as runs:
                runs.write(".")
            return number * number

        total = Sum.remote()
        for number in range(10):
            upwell.get(total.add.remote(square.remote(number)))
        with upwell.unrecorded(), open(folder / "hosts", "a") as hosts:
            print(upwell.get_runtime_context().get_node_id(), file=hosts)
        while not (folder / "gate").exists():
            time.sleep(0.005)
        print(upwell.get(total.add.remote(1000)))
    """
    own_cluster.up(5, 1)
    job = own_cluster.command("submit", write(tmp_path / "job.py", source), tmp_path).strip()
    hosts = tmp_path / "hosts"
    first_host = until(lambda: hosts.exists() and hosts.read_text().strip())
    for node_id in {job[:8], first_host}:
        pid = own_cluster.node(node_id)["pid"]
        os.kill(pid, signal.SIGKILL)
        until(lambda pid=pid: not is_running(pid))
    until(lambda: len(hosts.read_text().split()) >= 2)
    (tmp_path / "gate").touch()
    assert own_cluster.command("wait", job) == "1285\n"
    assert len((tmp_path / "runs").read_text()) == 10


PRELUDE = """
    import atexit, contextlib, ctypes, gzip, io, multiprocessing, os, signal, subprocess, sys, threading, time, upwell
    square = upwell.remote(lambda number: number * number)
"""
ENDINGS = {
    "finalisers": """
        class Last:
            def __del__(self):
                print(WORD, os.sep)

        last, WORD = Last(), "bye"
        atexit.register(lambda: print(upwell.get(square.remote(3))))
    """,
    "own stream": "sys.stdout = io.TextIOWrapper(sys.stdout.buffer)\nprint('buffered')",
    "closed stream": "print('first')\nsys.stdout.close()",
    "stream opened by name": "print('first', flush=True)\nos.system('echo second > /dev/stdout')",
    "excepthook": "sys.excepthook = lambda kind, *_: print(kind.__name__) or sys.exit(7)\n1 / 0",
    "_exit": "atexit.register(print, 'never')\nprint('once', flush=True)\nos._exit(3)",
    "_exit in a thread": "threading.Timer(0.1, os._exit, [4]).start()\ntime.sleep(600)",
    "exit in C": "libc = ctypes.CDLL(None)\nlibc.printf(b'from C')\nlibc.exit(5)",
    "_exit in C": "print('once', flush=True)\nctypes.CDLL(None)._exit(3)",
    "_exit in C, in a finaliser": """
        class Last:
            def __del__(self, leave=ctypes.CDLL(None)._exit):
                print("bye", flush=True)
                leave(8)

        last = Last()
    """,
    "alarm in native code": "print('once', flush=True)\nsignal.setitimer(0, 0.1)\nctypes.PyDLL(None).sleep(600)",
    "alarm among calls": """
        upwell.get(square.remote(1))
        signal.signal(signal.SIGALRM, signal.signal(signal.SIGALRM, print))
        signal.setitimer(0, 0.1)
        while True:
            upwell.get(square.remote(2))
    """,
    "SIGTERM from a child": "os.system('echo once; kill $PPID')\ntime.sleep(600)",
    "signal that native code handles": """
        import faulthandler
        faulthandler.register(signal.SIGUSR1)
        os.kill(os.getpid(), signal.SIGUSR1)
        print("alive")
    """,
    "signal that native code passes to the earlier handler": """
        libc, heard = ctypes.CDLL(None), []
        libc.signal.restype = ctypes.c_void_p

        @ctypes.CFUNCTYPE(None, ctypes.c_int)
        def handle(number):
            heard.append(number)
            if earlier:
                ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_char_p)(earlier)(number, bytes(128))

        earlier = libc.signal(signal.SIGTERM, handle)
        libc["raise"](signal.SIGTERM)
        print(heard)
    """,
    "signals that are blocked": """
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM, signal.SIGUSR1])
        os.kill(os.getpid(), signal.SIGTERM)
        os.system("kill -USR1 $PPID")
        print(signal.sigwait([signal.SIGTERM]), signal.sigwait([signal.SIGUSR1]))
    """,
    "close in a class": """
        class Pipe:
            close = os.close

        reading, writing = os.pipe()
        Pipe().close(writing)
        print(os.read(reading, 1))
    """,
    "_exit pickled": "from os import _exit\nprint(upwell.get(upwell.remote(lambda: callable(_exit)).remote()))",
    "slow finaliser": """
        class Slow:
            def __del__(self):
                for _ in range(30):
                    time.sleep(0.1)
                print("at last")

        slow = Slow()
    """,
    "exec": "os.execvp('sh', ['sh', '-c', 'echo replaced; exit 6'])",
    "fork": "if os.fork() == 0:\n    sys.exit(9)\nprint(os.waitstatus_to_exitcode(os.wait()[1]))",
    "pool": "pool = multiprocessing.Pool(2)\nprint(pool.map(abs, [-1, -2]))\npool.close()\npool.join()",
    "threads": """
        def poll():
            while True:
                time.sleep(0.001)

        def conclude():
            threading.main_thread().join()
            print(upwell.get(square.remote(4)))

        threading.Thread(target=poll, daemon=True).start()
        threading.Thread(target=conclude).start()
    """,
    "KeyboardInterrupt": "atexit.register(print, 'tidied')\nraise KeyboardInterrupt",
    "own SIGTERM": "print('once', flush=True)\nos.kill(os.getpid(), signal.SIGTERM)\ntime.sleep(600)",
    "own SIGTERM, passed on": """
        def pass_on(number, _frame):
            print("tidied", flush=True)
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)

        signal.signal(signal.SIGTERM, pass_on)
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(600)
    """,
    "child's SIGTERM, after a handler": """
        signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, print))
        os.system("kill $PPID")
        time.sleep(600)
    """,
    "child's SIGTERM, passed on": """
        def pass_on(number, _frame):
            print("tidied", flush=True)
            signal.signal(number, signal.SIG_DFL)
            os.kill(os.getpid(), number)

        signal.signal(signal.SIGTERM, pass_on)
        subprocess.Popen("kill $PPID; sleep 1", shell=True)
        time.sleep(600)
    """,
    "own SIGTERM, after a handler": """
        signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, print))
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(600)
    """,
    "child's SIGINT": """
        try:
            os.posix_spawnp("sh", ["sh", "-c", "kill -INT $PPID"], os.environ)
            time.sleep(600)
        except KeyboardInterrupt:
            print("caught")
    """,
    "closerange": """
        reading, _ = os.pipe()
        os.closerange(3, 1024)
        print(os.path.exists(f"/proc/self/fd/{reading}"))
    """,
    "loop of close": """
        reading, _ = os.pipe()
        for descriptor in range(3, 1024):
            with contextlib.suppress(OSError):
                os.close(descriptor)
        print(os.path.exists(f"/proc/self/fd/{reading}"))
    """,
    "dup2": """
        for descriptor in range(3, 21):
            os.dup2(1, descriptor)
        print(upwell.get(square.remote(3)), flush=True)
        os.system("echo to the third >&3")
    """,
    "loop of dup2": """
        nothing = os.open(os.devnull, os.O_RDWR)
        for descriptor in range(3, 256):
            os.dup2(nothing, descriptor)
        print("alive")
    """,
    "loop of fdopen": """
        for descriptor in range(3, 256):
            with contextlib.suppress(OSError):
                os.fdopen(descriptor).close()
        print("alive")
    """,
    "shutdown": "upwell.init()\nupwell.shutdown()\nprint(upwell.is_initialized())",
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_job_ends_as_it_would_under_python(shared_cluster, tmp_path, ending):
    script = write(tmp_path / "job.py", textwrap.dedent(PRELUDE) + textwrap.dedent(ENDINGS[ending]))
    plain = run_upwell("run", "--address", shared_cluster.address, script)
    job = run_upwell("submit", "--wait", "--address", shared_cluster.address, script)
    status = plain.returncode if plain.returncode >= 0 else 128 - plain.returncode  # As a shell has it.
    assert (job.returncode, job.stdout) == (status, plain.stdout), job.stderr
    assert "FATAL" not in job.stderr and "panicked" not in job.stderr


def test_a_job_that_passes_on_a_sigterm_from_outside_is_recovered(shared_cluster, tmp_path):
    source = f"""
        import ctypes, signal, time

        def pass_on(number, _frame):
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)

        signal.signal(signal.SIGTERM, pass_on)
        libc = ctypes.CDLL(None)
        if libc.symlink(b"%d" % libc.getpid(), {bytes(tmp_path / "ran")!r}) == 0:
            time.sleep(600)
        print("done")
    """
    job = shared_cluster.command("submit", write(tmp_path / "job.py", source)).strip()
    until((tmp_path / "ran").is_symlink)
    os.kill(int(os.readlink(tmp_path / "ran")), signal.SIGTERM)
    assert shared_cluster.command("wait", job) == "done\n"


CLOSINGS = {
    "closerange": "os.closerange(3, 1 << 16)",
    "close in C": "list(map(libc.close, range(3, 256)))",
    "close_range in C": "libc.close_range(3, 41, 0), libc.close_range(42, -1, 0)",
    "closefrom in C": "libc.closefrom(3)",
    "syscall in C": "libc.syscall(436, 3, -1, 0)",
    "bare close": "[bare(3, number, 0, 0) for number in range(3, 256)]",
    "bare close_range": "bare(436, 3, -1, 0)",
    "dup2 in C": "[libc.dup2(own, number) for number in range(own + 1, 256)], os.closerange(own, 256)",
    "open": "list(map(open_and_close, range(3, 256)))",
}


@pytest.mark.parametrize("closing", CLOSINGS)
def test_a_job_that_closes_all_descriptors_keeps_its_cluster(shared_cluster, tmp_path, closing):
    source = f"""
        import contextlib, ctypes, mmap, os, upwell
        double, libc = upwell.remote(lambda data: data * 2), ctypes.CDLL(None)

        # It is `syscall` with no C library: the number and three arguments are moved into place.
        code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)
        code.write(bytes.fromhex("4889f8 4889f7 4889d6 4889ca 0f05 c3"))
        bare = ctypes.CFUNCTYPE(*[ctypes.c_long] * 5)(ctypes.addressof(ctypes.c_char.from_buffer(code)))

        def open_and_close(number):
            with contextlib.suppress(OSError):
                open(number, "rb", 0).close()

        for _ in range(3):
            high = os.dup2(own := libc.dup(2), 200)
            {CLOSINGS[closing]}
            print(len(upwell.get(double.remote(upwell.put(bytes(1 << 20))))), libc.dup(own), libc.dup(high))
    """
    if closing != "closerange" and platform.machine() != "x86_64":
        pytest.skip("there are no stubs here")
    assert shared_cluster.command("submit", "--wait", write(tmp_path / "job.py", source)) == f"{2 << 20} -1 -1\n" * 3


def test_a_snapshot_takes_none_of_a_jobs_low_descriptors(shared_cluster, tmp_path):
    source = """
        import ctypes, os
        from upwell._core.process import process
        libc, taken = ctypes.CDLL(None), set()

        class Counter:
            snapshots = 0

            def before_snapshot(self):
                return []

            def after_snapshot(self, is_restored):
                self.snapshots += 1

        process.snapshot_hooks.append(counter := Counter())
        free = [number for number in range(3, 40) if libc.fcntl(number, 1) < 0]
        os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0"
        while counter.snapshots < 3:
            taken.update(number for number in free if libc.fcntl(number, 1) >= 0)
        print(sorted(taken))
    """
    assert shared_cluster.command("submit", "--wait", write(tmp_path / "job.py", source)) == "[]\n"


def test_what_a_jobs_thread_opens_during_an_attempt_at_a_snapshot_can_be_closed(shared_cluster, tmp_path):
    source = """
        import _thread, os, queue, threading, time
        from upwell._core.process import process
        asked, opened = threading.Event(), queue.SimpleQueue()

        class Meanwhile:
            def before_snapshot(self):
                asked.set()
                while opened.empty():
                    pass
                return []

            def after_snapshot(self, is_restored):
                pass

        _thread.start_new_thread(lambda: (asked.wait(), opened.put(os.pipe()), time.sleep(600)), ())
        process.snapshot_hooks.append(Meanwhile())
        os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0"
        while opened.empty():
            pass
        process.snapshot_hooks.pop()
        reading, writing = opened.get()
        os.close(writing)
        os.set_blocking(reading, False)
        print(os.read(reading, 1))
    """
    assert shared_cluster.command("submit", "--wait", write(tmp_path / "job.py", source)) == "b''\n"


def test_files_that_a_job_and_its_modules_leave_open_are_closed(shared_cluster, tmp_path):
    write(tmp_path / "beside.py", "log = open('log', 'w')\ndef note(text): log.write(text)")
    source = """
        import beside, gzip, upwell
        archive = gzip.open("rows.gz", "wt")
        archive.write(upwell.get(upwell.remote(lambda: "rows").remote()))
        beside.note("noted")
    """
    script = write(tmp_path / "job.py", source)
    assert run_upwell("submit", "--wait", "--address", shared_cluster.address, script, cwd=tmp_path).returncode == 0
    assert (gzip.decompress((tmp_path / "rows.gz").read_bytes()), (tmp_path / "log").read_text()) == (b"rows", "noted")


def test_a_job_ends_while_its_daemon_thread_waits_for_the_cluster(shared_cluster, tmp_path):
    source = """
        import threading, upwell
        square, begun = upwell.remote(lambda number: number * number), threading.Event()

        def poll():
            while upwell.get(square.remote(2)):
                begun.set()

        threading.Thread(target=poll, daemon=True).start()
        begun.wait()
        print("x" * 100_000)
    """
    assert shared_cluster.command("submit", "--wait", write(tmp_path / "job.py", source)) == "x" * 100_000 + "\n"


def test_a_jobs_daemon_threads_may_wake_as_it_ends(shared_cluster, tmp_path):
    source = """
        import threading, time, ray

        def tick():
            while True:
                time.sleep(0.001)

        for _ in range(4):
            threading.Thread(target=tick, daemon=True).start()
        ray.get([ray.remote(lambda: None).remote() for _ in range(20)])
    """
    done = shared_cluster.run("submit", "--wait", write_files(tmp_path, {"job.py": source}) / "job.py")
    assert done.returncode == 0 and "Traceback" not in done.stderr, done.stderr


def test_a_follower_skips_only_what_a_second_run_repeats(capfd):
    follower = Follower()
    for event in "0 0 start\nepoch 1\nepo", "0 900 after a gap", "0 0 start\n", "0 6 epoch 2\n":
        follower.handle_event(event)
    follower.finish(Ending(b"\0", [b"start\nepoch 2\nend\n", b""], [[], []]))
    assert capfd.readouterr().out == "start\nepoch 1\nepo\nepoch 2\nend\n"


def test_stop_does_not_signal_a_process_that_has_taken_the_scripts_pid():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as bystander:
        jobs._ask_to_stop(bystander.pid, marks.mark_of("another job"), signal.SIGKILL)
    assert bystander.returncode == 0
