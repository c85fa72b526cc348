"""Beyond a bound, a blocked task gives up its process, and runs again when what it waits for is ready."""

import _io
import ctypes
import fcntl
import os
import random
import signal
import socket
import sqlite3
import subprocess
import threading
import time

import psutil
import pytest

import upwell
from support import PATIENCE_S, Counter, attempt, crash, is_running, on_node, once_exists, run_script, until
from upwell.exceptions import GetTimeoutError, TaskCancelledError, WorkerCrashedError

BOUND = 4
DEPTH = 120


@pytest.fixture
def start(monkeypatch, disconnected):
    def start(bound):
        monkeypatch.setenv("UPWELL_BLOCKED_TASKS", str(bound))
        upwell.init(num_cpus=2, resources={"lock": 1})

    return start


def count_processes():
    return len(psutil.Process().children(recursive=True))


def most_processes_until(refs):
    before, most, deadline = count_processes(), 0, time.monotonic() + 4 * PATIENCE_S
    while upwell.wait(refs, num_returns=len(refs), timeout=0.02)[1]:
        assert time.monotonic() < deadline
        most = max(most, count_processes() - before)
    return most


@upwell.remote(max_retries=1)
def descend(depth, counter, notes, at_bottom=int):
    """Each draws a number, and leaves it in three places."""
    drawn = random.random()
    with open(notes, "a") as file:
        file.write(f"{drawn}\n")
    counter.add.remote()
    below = upwell.get(descend.remote(depth - 1, counter, notes, at_bottom)) if depth > 1 else [at_bottom()]
    return [drawn, *below]


def check_chain(chain, counter, notes):
    assert upwell.get(chain, timeout=PATIENCE_S)[:-1] == [float(line) for line in notes.read_text().split()]
    until(lambda: upwell.get(counter.add.remote(0)) >= DEPTH)
    assert upwell.get(counter.add.remote(0)) == DEPTH


def test_a_deep_chain_takes_few_processes_and_does_everything_once(start, tmp_path):
    start(BOUND)
    counter = Counter.options(num_cpus=0).remote()
    chain = descend.remote(DEPTH, counter, tmp_path / "notes")
    assert most_processes_until([chain]) < DEPTH / 3
    check_chain(chain, counter, tmp_path / "notes")


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM], ids=["death", "drain"])
def test_a_chain_of_dormant_tasks_outlives_its_node(own_cluster, monkeypatch, tmp_path, ending):
    monkeypatch.setenv("UPWELL_BLOCKED_TASKS", str(BOUND))
    own_cluster.up(3, 2)
    upwell.init(own_cluster.address)
    victim, counter = own_cluster.other_node(), Counter.options(num_cpus=0).remote()

    def at_bottom():
        (tmp_path / "bottom").touch()
        until((tmp_path / "go").exists)

    chain = descend.options(**on_node(victim["id"], soft=True)).remote(DEPTH, counter, tmp_path / "notes", at_bottom)
    until((tmp_path / "bottom").exists)
    os.kill(victim["pid"], ending)
    (tmp_path / "go").touch()
    check_chain(chain, counter, tmp_path / "notes")
    until(lambda: not is_running(victim["pid"]))


def test_more_tasks_than_processes_meet_at_a_barrier(start):
    start(BOUND)

    @upwell.remote(num_cpus=0, max_concurrency=DEPTH)
    class Barrier:
        def __init__(self):
            self.barrier = threading.Barrier(DEPTH)

        def wait(self):
            return self.barrier.wait()

    barrier = Barrier.remote()
    meet = upwell.remote(lambda: upwell.get(barrier.wait.remote()))
    refs = [meet.remote() for _ in range(DEPTH)]
    assert most_processes_until(refs) < DEPTH / 3
    assert sorted(upwell.get(refs)) == list(range(DEPTH))


def test_a_woken_task_prints_nothing_twice(monkeypatch):
    monkeypatch.setenv("UPWELL_BLOCKED_TASKS", "0")
    done = run_script("""
        import upwell

        @upwell.remote
        def descend(depth):
            print("down", "x" * depth)
            print("again", "x" * depth)
            if depth:
                upwell.get(descend.remote(depth - 1))
            print("again", "x" * depth)

        upwell.init(num_cpus=2)
        upwell.get(descend.remote(9))
    """)
    assert (done.stdout.count("down"), done.stdout.count("again")) == (10, 20)


@upwell.remote
def waiter(path, read, prepare=int):
    kept = prepare()  # noqa: F841
    path.with_suffix(".draft").write_text(str(os.getpid()))
    path.with_suffix(".draft").rename(path)
    return read()


def process_of(path):
    until(path.exists)
    return int(path.read_text())


def dormant(path, read):
    ref = waiter.remote(path, read)
    pid = process_of(path)
    until(lambda: not is_running(pid))
    return ref


def test_its_timeout_runs_while_it_is_dormant(start, tmp_path):
    start(0)
    never, timeout_s = once_exists.remote(tmp_path / "never"), 8

    def read():
        began = time.monotonic()
        with pytest.raises(GetTimeoutError):
            upwell.get(never, timeout=timeout_s)
        return time.monotonic() - began

    assert timeout_s <= upwell.get(dormant(tmp_path / "pid", read), timeout=PATIENCE_S) < 2 * timeout_s


def test_an_error_wakes_it_though_the_rest_of_its_list_never_comes(start, tmp_path):
    start(0)
    failing = upwell.remote(lambda zero: 1 / zero).remote(once_exists.remote(tmp_path / "fail", 0))
    never = once_exists.remote(tmp_path / "never")
    ref = dormant(tmp_path / "pid", lambda: upwell.get([never, failing]))
    (tmp_path / "fail").touch()
    with pytest.raises(ZeroDivisionError):
        upwell.get(ref, timeout=PATIENCE_S / 2)


@pytest.mark.parametrize("force", [False, True])
def test_it_can_be_cancelled_and_cleans_up_unless_that_is_by_force(start, tmp_path, force):
    start(0)
    never, holders = once_exists.remote(tmp_path / "never"), Counter.options(num_cpus=0).remote()

    def read():
        upwell.get(holders.add.remote(1))
        try:
            (tmp_path / "inside").touch()
            upwell.get(never)
        finally:
            upwell.get(holders.add.remote(-1))

    upwell.get(holders.add.remote(0))
    ref = dormant(tmp_path / "pid", read)
    until((tmp_path / "inside").exists)
    upwell.cancel(ref, force=force, recursive=False)
    with pytest.raises((TaskCancelledError, WorkerCrashedError) if force else TaskCancelledError):
        upwell.get(ref, timeout=PATIENCE_S / 2)
    assert upwell.get(holders.add.remote(0)) == int(force)


def test_it_has_all_of_its_retries_when_it_wakes(start, tmp_path):
    start(0)
    gate = once_exists.remote(tmp_path / "open")
    ref = waiter.options(max_retries=1).remote(
        tmp_path / "pid", lambda: upwell.get(gate) or attempt(tmp_path / "tally") > 1 or crash()
    )
    pid = process_of(tmp_path / "pid")
    until(lambda: not is_running(pid))
    (tmp_path / "open").touch()
    assert upwell.get(ref, timeout=PATIENCE_S)


def hold_a_lock(folder):
    file = open(folder / "lock", "w")  # noqa: SIM115
    fcntl.flock(file, fcntl.LOCK_EX)
    return file


def talk(_folder):
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()):
        pass


def write_natively(folder):
    with _io.open(folder / "native", "ab", buffering=0) as file:
        file.write(b"line")


def read_natively(_folder):
    with _io.open(__file__, "rb", buffering=0) as file:
        file.read()


def send_a_datagram(_folder):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(b"count", ("127.0.0.1", 9))


REASONS = {
    "native call": (lambda folder: ctypes.CDLL(None).mkdir(bytes(folder / "made"), 0o700), {}),
    "datagram": (send_a_datagram, {}),
    "signal": (lambda _: os.kill(os.getppid(), signal.SIGWINCH), {}),
    "bare output": (lambda _: os.write(1, b"once\n"), {}),
    "thread": (lambda _: threading.Thread(target=time.sleep, args=(PATIENCE_S,), daemon=True).start(), {}),
    "child": (lambda _: subprocess.Popen(["sleep", "600"]), {}),
    "lock": (hold_a_lock, {}),
    "server": (lambda _: socket.create_server(("127.0.0.1", 0)), {}),
    "conversation": (talk, {}),
    "database": (lambda folder: sqlite3.connect(folder / "db").close(), {}),
    "alarm": (lambda _: signal.alarm(10 * PATIENCE_S), {}),
    "unrecorded": (lambda folder: attempt(folder / "tally"), {}),
    "native write": (write_natively, {}),
    "native read": (read_natively, {}),
    "gauge": (lambda _: os.times(), {}),
    "worker's ID": (lambda _: upwell.get_runtime_context().get_worker_id(), {}),
    "no retries": (str, {"max_retries": 0}),
    "resource": (str, {"resources": {"lock": 1}}),
}


def test_a_task_keeps_its_process_if_anyone_could_tell_that_it_had_gone(start, tmp_path):
    start(0)
    gate, refs, pids = once_exists.remote(tmp_path / "open", "through"), [], {}
    for name, (prepare, options) in REASONS.items():
        arguments = tmp_path / f"{name} pid", lambda: upwell.get(gate), lambda prepare=prepare: prepare(tmp_path)
        refs.append(waiter.options(**options).remote(*arguments))
        pids[name] = process_of(arguments[0])
    refs += [dormant(tmp_path / f"control {number}", lambda: upwell.get(gate)) for number in range(3)]
    assert [name for name, pid in pids.items() if not is_running(pid)] == []
    (tmp_path / "open").touch()
    assert set(upwell.get(refs, timeout=PATIENCE_S)) == {"through"}


def test_it_wakes_with_all_that_it_had_seen_and_may_have_imported(start, tmp_path):
    start(0)
    gate = once_exists.remote(tmp_path / "open")

    def read():
        import fractions

        seen = (tmp_path / "open").exists(), time.time(), fractions.Fraction(1, 2)
        upwell.get(gate)
        return seen

    ref = dormant(tmp_path / "pid", read)
    dormant_at = time.time()
    (tmp_path / "open").touch()
    was_open, began_at, _ = upwell.get(ref, timeout=PATIENCE_S)
    assert not was_open
    assert began_at < dormant_at


def test_what_other_tasks_leave_in_a_process_changes_no_call(start, tmp_path):
    start(0)
    counter = Counter.options(num_cpus=0).remote()

    @upwell.remote
    def visit(gate=None):
        vars(os)["visits"] = visits = vars(os).get("visits", 0) + 1
        if gate:
            counter.add.remote(visits)
            upwell.get(gate)
        return visits

    gate = once_exists.options(num_cpus=0).remote(tmp_path / "open")
    until(lambda: upwell.get(visit.remote()) > 5)
    ref = visit.remote([gate])
    added = until(lambda: upwell.get(counter.add.remote(0)))
    time.sleep(1)
    (tmp_path / "open").touch()
    assert upwell.get(ref, timeout=PATIENCE_S) == added


def test_a_machine_with_room_makes_no_task_dormant(monkeypatch, disconnected):
    monkeypatch.delenv("UPWELL_BLOCKED_TASKS", raising=False)
    if psutil.virtual_memory().percent > 50:
        pytest.skip("this machine has no room")
    upwell.init(num_cpus=2)

    @upwell.remote
    def count_ended(depth, above=()):
        if not depth:
            time.sleep(2)
            return sum(not is_running(pid) for pid in above)
        return upwell.get(count_ended.remote(depth - 1, (*above, os.getpid())))

    assert upwell.get(count_ended.remote(280), timeout=4 * PATIENCE_S) == 0


def test_a_chain_whose_re_runs_differ_still_ends(start):
    """Were each new subtree made dormant in its turn, it would take 2**24 tasks."""
    start(0)

    @upwell.remote
    def fickle(depth, _noise=None):
        return 1 + upwell.get(fickle.remote(depth - 1, os.readlink("/proc/self") + str(os.times()))) if depth else 0

    assert upwell.get(fickle.remote(24), timeout=2 * PATIENCE_S) == 24
