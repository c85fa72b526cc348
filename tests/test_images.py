"""Process images of CPython, without a cluster. `crates/snapshot/tests` has what does not depend on Python."""

import platform
import subprocess
import sys
import textwrap

import pytest

from benchmarks import images

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="images are declined on other processors")


@pytest.mark.parametrize("subject", images.SUBJECTS)
def test_a_simulator_restored_in_the_middle_of_its_loop_goes_on_as_its_twin_does(subject, tmp_path):
    captured, restored, twin = images.compare(subject, tmp_path, interval_s=0.2)
    assert "restore_ms" in restored
    assert captured["digest"] == restored["digest"] == twin["digest"]
    assert captured["delta"]["size_mb"] < captured["full"]["size_mb"] / 2


def run(program, *wrapper, folder):
    if wrapper and subprocess.run([*wrapper, "true"]).returncode != 0:
        pytest.skip("namespaces are not allowed here")
    prelude = "import os, sys\nfrom upwell._native import *\n"
    command = [*wrapper, sys.executable, "-c", prelude + textwrap.dedent(program)]
    return subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, text=True, check=True, timeout=60).stdout


RESTORE = "restore_image([open('image', 'rb').read()])"


def test_sleeping_threads_and_event_loops_wake_on_a_machine_whose_clock_is_behind(tmp_path):
    program = """
        import asyncio, concurrent.futures, multiprocessing, threading, time

        def tick(wait):
            while True:
                wait(0.05)
                ticks[wait].set()

        ticks = {wait: threading.Event() for wait in (time.sleep, threading.Event().wait)}
        loop, pool = asyncio.new_event_loop(), concurrent.futures.ThreadPoolExecutor(2)
        lock = multiprocessing.get_context("fork").Lock()
        for target, *arguments in [(loop.run_forever,), *((tick, wait) for wait in ticks)]:
            threading.Thread(target=target, args=arguments, daemon=True).start()

        def check():
            with lock:
                work = asyncio.run_coroutine_threadsafe(asyncio.sleep(0.01, 6), loop)
                return work.result() * pool.submit(int, "7").result()

        def all_are_asleep():
            others = set(os.listdir("/proc/self/task")) - {str(os.getpid())}
            return all("(sleeping)" in open(f"/proc/self/task/{id}/status").read() for id in others)

        check()
        while not all_are_asleep():
            time.sleep(0.01)
        with open("image", "wb") as out:
            outcome = capture_image(out.fileno())
        if isinstance(outcome, Resumed):
            for _ in range(2):
                for event in ticks.values():
                    event.clear()
                    event.wait()
            print(check())
        else:
            outcome.wait()
    """
    run(program, "unshare", "--map-root-user", "--fork", "--time", "--monotonic=1000000", folder=tmp_path)
    assert run(RESTORE, folder=tmp_path) == "42\n"


def test_a_thread_that_was_about_to_sleep_wakes_on_a_machine_whose_clock_is_behind(tmp_path):
    (tmp_path / "nap.c").write_text("""
        #include <time.h>
        #include <unistd.h>
        volatile int has_read_clock;
        void nap(void) {
            struct timespec deadline;
            pid_t process = getpid();
            clock_gettime(CLOCK_MONOTONIC, &deadline);
            for (has_read_clock = 1; getpid() == process;)
                for (volatile int turn = 0; turn < 100000; turn++) {}
            clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, 0);
        }
    """)
    subprocess.run(["cc", "-shared", "-fPIC", "nap.c", "-o", "nap.so"], cwd=tmp_path, check=True)
    program = """
        import ctypes, threading

        library = ctypes.CDLL("./nap.so")
        (napper := threading.Thread(target=library.nap, daemon=True)).start()
        while not ctypes.c_int.in_dll(library, "has_read_clock").value:
            pass
        with open("image", "wb") as out:
            outcome = capture_image(out.fileno())
        if isinstance(outcome, Resumed):
            napper.join(10)
            print(napper.is_alive())
        else:
            outcome.wait()
    """
    run(program, "unshare", "--map-root-user", "--fork", "--time", "--monotonic=1000000", folder=tmp_path)
    assert run(RESTORE, folder=tmp_path) == "False\n"


def test_a_childs_timers_go_on_through_machines_whose_clocks_differ(tmp_path):
    (tmp_path / "child.py").write_text("""if True:
        import asyncio, sys, threading, time

        def tick(event, wait):
            while not wait(0.02):
                event.set()

        waits = time.sleep, threading.Event().wait, lambda seconds: asyncio.run(asyncio.sleep(seconds))
        ticks, last_s = {threading.Event(): wait for wait in waits}, time.monotonic()
        for each in ticks.items():
            threading.Thread(target=tick, args=each, daemon=True).start()
        for _ in sys.stdin:
            for event in [*ticks] * 2:
                event.clear()
                event.wait()
            print(last_s + 0.02 <= (last_s := time.monotonic()), flush=True)
    """)
    program = """
        import os, subprocess, sys

        child = subprocess.Popen([sys.executable, "child.py"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        while True:
            os.write(child.stdin.fileno(), b"\\n")
            print(child.stdout.readline().decode(), end="", flush=True)
            with open("image", "wb") as out:
                outcome = capture_image(out.fileno(), carries_children=True)
            if not isinstance(outcome, Resumed):
                break
        outcome.wait()
    """
    for source, uptime_s in (program, 2000000), (RESTORE, 3000000), (RESTORE, 1000000), (RESTORE, 0), (RESTORE, 500000):
        clock = "unshare", "--map-root-user", "--fork", "--time", f"--monotonic={uptime_s}"
        assert run(source, *clock, folder=tmp_path) == "True\n"


def test_a_process_that_has_opened_a_gpu_is_declined_at_once(tmp_path):
    program = """
        import socket
        other, gpu = socket.socket(), open("/dev/nvidia0", "w")
        try:
            capture_image(memory_file("image"))
        except SnapshotDeclined as declined:
            print(declined, declined.is_passing)
    """
    own_devices = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount -t tmpfs none /dev && exec "$@"', "sh"]
    said = run(program, *own_devices, folder=tmp_path)
    assert said == "it uses a GPU (/dev/nvidia0), whose state is outside the process False\n"


@pytest.mark.parametrize("compares_all", [False, True])
def test_an_event_loop_and_busy_threads_go_on_from_the_last_of_many_output_snapshots(compares_all, tmp_path):
    program = f"""
        import asyncio, itertools, threading

        def count():
            for number in itertools.count():
                squares[number % 1000] = number, number**2

        async def tick():
            while True:
                ticks.append(await asyncio.sleep(0.001, asyncio.get_running_loop()))
                has_ticked.set()

        squares, ticks, has_ticked = dict(), [], threading.Event()
        output_snapshotter = OutputSnapshotter(compares_all={compares_all})
        with open("image", "wb") as out:
            output_snapshotter.begin([capture_image(out.fileno()).wait().index])
        for target, *arguments in (count,), (asyncio.run, tick()):
            threading.Thread(target=target, args=arguments, daemon=True).start()
        for turn in range(20):
            has_ticked.clear()
            assert has_ticked.wait(20)
            if isinstance(outcome := output_snapshotter.take(bytes([turn])), Resumed):
                is_right = all(square == number**2 for number, square in list(squares.values()))
                print(b"".join(outcome.attachments) == bytes(range(turn + 1)), is_right)
            else:
                with open(f"delta-{{turn}}", "wb") as out:
                    out.write(output_snapshotter)
        print(turn, flush=True)
    """
    assert run(program, folder=tmp_path) == "19\n"
    for deltas in 10, 18:  # The second chain is partly that of the first restored process.
        chain = f"[open(f'delta-{{turn}}', 'rb').read() for turn in range({deltas})]"
        restore = f"restore_image([open('image', 'rb').read()], deltas={chain})"
        assert run(restore, folder=tmp_path) == "True True\n19\n"
