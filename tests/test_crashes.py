"""Whom the death of a worker counts against, and what it makes a step forget."""

import _io
import asyncio
import contextlib
import ctypes
import multiprocessing
import os
import secrets
import signal
import sqlite3
import subprocess
import threading
import time

import psutil
import pytest

import upwell
from support import Counter, attempt, crash, echo, until
from upwell import get, remote
from upwell.exceptions import ActorDiedError, ActorUnavailableError, NondeterminismError, WorkerCrashedError

pytestmark = pytest.mark.usefixtures("engine")

ENDINGS = {
    "abort": lambda: os.abort(),
    "exec": lambda: os.execlp("sleep", "sleep", "1"),
    "exit": lambda: os._exit(1),
    "exit in C": lambda: ctypes.CDLL(None).exit(1),
    "silent exit": lambda: ctypes.CDLL(None)._exit(1),
    "kill": crash,
    "kill a thread": lambda: signal.pthread_kill(threading.get_ident(), signal.SIGKILL),
    "raise": lambda: signal.raise_signal(signal.SIGTERM),
    "segfault": lambda: ctypes.string_at(0),
}


@upwell.unrecorded()
def wait_to_be_killed(folder, lives):
    """In each of its first lives."""
    if len(list(folder.iterdir())) < lives:
        (folder / os.readlink("/proc/self")).touch()
        time.sleep(100)


def kill_each(folder, lives):
    killed = set()
    while len(killed) < lives:
        (pid,) = until(lambda: {path.name for path in folder.iterdir()} - killed)
        os.kill(int(pid), signal.SIGKILL)
        killed.add(pid)


@pytest.mark.parametrize("ending", ENDINGS.values(), ids=ENDINGS)
def test_a_task_that_leaves_a_marker_gets_past_its_crash_however_it_ends(tmp_path, ending):
    @remote(max_retries=1)
    def flaky(marker):
        try:
            marker.touch(exist_ok=False)
        except FileExistsError:
            return "past it"
        get(echo.remote(0))
        ending()

    assert get(flaky.remote(tmp_path / "marker")) == "past it"


def crash_once(marker, work=lambda: get(echo.remote(0))):
    is_first = not marker.exists()
    marker.touch()
    work()
    return crash() if is_first else "past it"


@remote(max_restarts=-1, max_task_retries=-1)
class Runner:
    def __init__(self):
        self.runs = 0

    def run(self, function, *args):
        self.runs += 1
        return function(*args), self.runs


def test_so_does_a_call_whose_marker_is_older_than_its_own_calls_and_its_actor_has_no_trace_of_that(tmp_path):
    def call_unless_warned():
        if not (tmp_path / "marker").exists():
            (tmp_path / "marker").touch()
            get(echo.remote(0))
            crash()
        return "past it"

    runner = Runner.remote()
    assert get(runner.run.remote(call_unless_warned), timeout=30) == ("past it", 1)
    upwell.kill(runner, no_restart=False)
    assert get(runner.run.remote(int)) == (0, 2)


def by_presence(marker):
    return not marker.exists() and not marker.write_text("")


def by_claim(marker):
    with contextlib.suppress(FileExistsError):
        return not os.close(os.open(marker, os.O_CREAT | os.O_EXCL))


def by_removal(marker):
    with contextlib.suppress(FileNotFoundError):
        return not marker.with_name("token").unlink()


def by_count(marker):
    count = int(marker.read_text()) if marker.exists() else 0
    marker.write_text(str(count + 1))
    return count < 2


def by_lines(marker):
    with open(marker, "a") as tally:
        tally.write("attempt\n")
    return len(marker.read_text().split()) < 3


def by_size(marker):
    count = marker.stat().st_size if marker.exists() else 0
    with open(marker, "a") as tally:
        tally.write(".")
    return count < 2


def by_listing(marker):
    count = len(list(marker.parent.glob("attempt-*")))
    marker.with_name(f"attempt-{count}").touch()
    return count < 2


@pytest.mark.parametrize(
    ("kind", "is_to_crash"),
    [("plain", by_claim), ("threaded", by_removal), ("async", by_presence)]
    + [("task", way) for way in (by_count, by_lines, by_size, by_listing)],
)
def test_code_that_is_shown_its_marker_repeats_no_call_and_no_write(tmp_path, kind, is_to_crash):
    def work(counter):
        paid = 0
        with open(tmp_path / "copy", "w", buffering=1) as copy:
            for row in range(6):
                get(counter.add.remote(amount := secrets.randbelow(10**9)))
                paid += amount
                with open(tmp_path / "table", "a") as table:
                    table.write(f"{row}\n")
                copy.write(f"{row}\n")
                if row == 3 and is_to_crash(tmp_path / "marker"):
                    get(echo.remote(time.time()))
                    crash()
        return paid

    class Async:
        async def run(self, function, *args):
            return function(*args), 1

    (tmp_path / "token").touch()
    counter, options = Counter.remote(), {"max_restarts": -1, "max_task_retries": 3}
    if kind == "task":
        paid = get(remote(work).remote(counter), timeout=50)
    else:
        cls = remote(Async) if kind == "async" else Runner.options(max_concurrency=1 + (kind == "threaded"))
        runner = cls.options(**options).remote()
        paid, _ = get(runner.run.remote(work, counter), timeout=50)
        upwell.kill(runner, no_restart=False)
        assert get(runner.run.remote(int), timeout=50)[0] == 0
    assert paid == get(counter.add.remote(0))
    assert (tmp_path / "table").read_text().split() == (tmp_path / "copy").read_text().split() == list("012345")


def test_a_task_that_counts_in_its_marker_and_always_crashes_is_tried_as_often_as_was_asked(tmp_path):
    @remote(max_retries=3)
    def doomed():
        by_count(tmp_path / "marker")
        crash()

    with pytest.raises(WorkerCrashedError):
        get(doomed.remote())
    assert (tmp_path / "marker").read_text() == "4"


@pytest.mark.parametrize("undo", [lambda path: path.unlink(), lambda path: os.rename(path, f"{path}.old")])
def test_a_task_that_undoes_its_work_after_leaving_a_marker_does_that_work_again(tmp_path, undo):
    @remote
    def work():
        with open(tmp_path / "rows", "a") as rows:
            rows.write("row\nrow\n")
        is_first = by_presence(tmp_path / "marker")
        undo(tmp_path / "rows")
        return crash() if is_first else "past it"

    assert get(work.remote()) == "past it"


def append(path):
    with open(path, "a") as file:
        file.write("row\nrow\n")


def commit(path):
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("create table if not exists rows (n)")
        database.execute("insert into rows values (1)")


def run_command(path):
    subprocess.run(f"echo row >> {path}; echo row >> {path}", shell=True, check=True)


def append_in_a_fork(path):
    (child := multiprocessing.get_context("fork").Process(target=append, args=[path])).start()
    child.join()


def count_changes(change, path):
    if change is not commit:
        return path.read_text().count("row") // 2
    with contextlib.closing(sqlite3.connect(path)) as database:
        return database.execute("select count(*) from rows").fetchone()[0]


@pytest.mark.parametrize("change", [append, commit, run_command])
@pytest.mark.parametrize("ending", ["silent exit", "segfault"])
@pytest.mark.parametrize("kind", ["task", "call", "task with a call", "task with a thread"])
def test_code_that_always_crashes_fails_rather_than_make_a_change_twice(tmp_path, kind, ending, change):
    def doomed():
        time.time()
        if kind == "task with a thread":
            threading.Thread(target=time.sleep, args=[100]).start()
        change(tmp_path / "rows")
        if kind == "task with a call":
            get(echo.remote(0))
        ENDINGS[ending]()

    runner = Runner.remote()
    with pytest.raises(ActorUnavailableError if kind == "call" else WorkerCrashedError):
        get(runner.run.remote(doomed) if kind == "call" else remote(doomed).remote(), timeout=100)
    assert count_changes(change, tmp_path / "rows") == 1
    assert get(runner.run.remote(int)) == (0, 1)


@pytest.mark.parametrize("kind", ["task", "call"])
def test_so_does_code_whose_fork_has_appended(tmp_path, kind):
    def doomed():
        time.time()
        append_in_a_fork(tmp_path / "rows")
        ctypes.string_at(0)

    with pytest.raises(ActorUnavailableError if kind == "call" else WorkerCrashedError):
        get(Runner.remote().run.remote(doomed) if kind == "call" else remote(doomed).remote(), timeout=100)
    assert count_changes(append, tmp_path / "rows") == 1


@pytest.mark.parametrize("change", [append, commit, run_command])
@pytest.mark.parametrize("on_divergence", [None, "warn"])
def test_a_change_that_has_followed_a_marker_is_made_again_only_if_that_was_asked_for(tmp_path, change, on_divergence):
    @remote(on_divergence=on_divergence)
    def work():
        is_first = by_presence(tmp_path / "marker")
        change(tmp_path / "rows")
        return crash() if is_first else "past it"

    (tmp_path / "rows").touch()
    # A commit ends a marker, so there the task would have to forget its inputs.
    error = WorkerCrashedError if change is commit else NondeterminismError
    with contextlib.nullcontext() if on_divergence else pytest.raises(error):
        assert get(work.remote(), timeout=100) == "past it"
    assert count_changes(change, tmp_path / "rows") == (2 if on_divergence else 1)


def append_natively(path, line="row\nrow\n"):
    library = ctypes.CDLL(None)
    library.fopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(library.fopen(bytes(path), b"a"))
    library.fputs(line.encode(), file)
    library.fclose(file)


@pytest.mark.parametrize("after", ["a clock", "a clock in a call", "a thread", "a marker", "a marker, with a write"])
def test_crashing_code_raises_ahead_of_a_native_append_that_it_has_made(tmp_path, after):
    def doomed():
        time.time()
        if after == "a thread":
            threading.Thread(target=time.sleep, args=[100]).start()
        is_first = "marker" not in after or by_presence(tmp_path / "marker")
        append_natively(tmp_path / "rows")
        if "write" in after:
            (tmp_path / "status").write_text("appended")
        return os._exit(1) if is_first else "past it"

    with pytest.raises(NondeterminismError, match="an append that it had made"):
        get(Runner.remote().run.remote(doomed) if "call" in after else remote(doomed).remote(), timeout=100)
    assert count_changes(append, tmp_path / "rows") == 1


def test_a_library_that_appends_its_error_and_exits_is_given_other_inputs(tmp_path):
    @remote
    def simulate():
        if not (tmp_path / "cured").exists():
            append_natively(tmp_path / "errors")
            with upwell.unrecorded():
                (tmp_path / "cured").touch()
            os._exit(1)
        append_natively(tmp_path / "rows")

    get(simulate.remote(), timeout=100)
    assert count_changes(append, tmp_path / "errors") == count_changes(append, tmp_path / "rows") == 1


@pytest.mark.parametrize("source", ["note", "table"])
def test_code_that_resumes_goes_on_with_its_native_appends(tmp_path, source):
    @remote
    def resume(progress):
        for row in range(len(progress.read_text().split()) if progress.exists() else 0, 6):
            append_natively(tmp_path / "table", f"{row}\n")
            (tmp_path / "note").write_text("done " * (row + 1))
            if row == 2:
                os._exit(1)

    get(resume.remote(tmp_path / source), timeout=100)
    assert (tmp_path / "table").read_text().split() == list("012345")


def test_a_task_that_resumes_from_a_file_of_its_own_loses_no_row(tmp_path):
    @remote(max_retries=1)
    def resume():
        start = 3 if (tmp_path / "half").exists() else 0
        for row in range(start, 6):
            with open(tmp_path / "table", "a") as table:
                table.write(f"{row}\n")
            if row == 2:
                (tmp_path / "half").touch()
                crash()

    get(resume.remote())
    assert (tmp_path / "table").read_text().split() == list("012345")


@pytest.mark.parametrize("ending", ["exit", "silent exit"])
def test_so_does_one_that_replaces_that_file_after_each_row(tmp_path, ending):
    @remote
    def resume(progress):
        for row in range(int(progress.read_text()) if progress.exists() else 0, 6):
            with open(tmp_path / "table", "a") as table:
                table.write(f"{row}\n")
            (tmp_path / "new").write_text(str(row + 1))
            os.replace(tmp_path / "new", progress)
            if row == 2:
                ENDINGS[ending]()

    get(resume.remote(tmp_path / "progress"))
    assert (tmp_path / "table").read_text().split() == list("012345")


def test_a_call_that_has_forgotten_its_inputs_fails_alone_rather_than_disagree_with_its_calls():
    def pay():
        get(counter.add.remote(secrets.randbelow(10**9) + 10**9))
        crash()

    runner, counter = Runner.remote(), Counter.remote()
    with pytest.raises(ActorUnavailableError):
        get(runner.run.remote(pay), timeout=30)
    assert get(runner.run.remote(int)) == (0, 1)
    assert get(counter.add.remote(0)) // 10**9 == 1


@pytest.mark.heavy
def test_a_task_with_endless_retries_gets_past_a_marker_though_it_changes_a_file_last(tmp_path):
    def work():
        get(echo.remote(0))
        (tmp_path / "log").write_text("done")

    assert get(remote(max_retries=-1)(crash_once).remote(tmp_path / "marker", work), timeout=50) == "past it"


def test_a_task_that_does_something_new_in_each_attempt_and_always_crashes_still_fails(tmp_path):
    @remote(max_retries=2, on_divergence="warn")
    def doomed():
        get(echo.remote(attempt(tmp_path / "tally")))
        crash()

    with pytest.raises(WorkerCrashedError):
        get(doomed.remote())
    assert len((tmp_path / "tally").read_text()) == 3


def test_kills_never_change_what_a_task_has_drawn(tmp_path):
    @remote(max_retries=6)
    def pay(counter):
        get(counter.add.remote(amount := secrets.randbelow(10**9)))
        wait_to_be_killed(tmp_path, 6)
        return amount

    paid = pay.remote(counter := Counter.remote())
    kill_each(tmp_path, 6)
    assert get(paid) == get(counter.add.remote(0))


def test_a_crash_that_is_mere_chance_costs_a_task_none_of_its_claims(tmp_path):
    @remote
    def render():
        (tmp_path / "lock").touch(exist_ok=False)
        return "rendered" if attempt(tmp_path / "tally") > 2 else ctypes.string_at(0)

    assert get(render.remote()) == "rendered"


@remote(checkpoint="pickle_every_call")
class Restorable:
    def __init__(self, on_restore):
        self.on_restore = on_restore

    def __upwell_save__(self):
        return self.on_restore

    def __upwell_restore__(self, on_restore):
        self.on_restore = on_restore
        on_restore()

    def pid(self):
        return os.getpid()


def test_an_actor_is_not_given_up_for_being_killed_while_it_is_restored(tmp_path):
    actor = Restorable.remote(lambda: wait_to_be_killed(tmp_path, 6))
    os.kill(get(actor.pid.remote()), signal.SIGKILL)
    kill_each(tmp_path, 6)
    assert get(actor.pid.remote())


def test_an_actor_whose_restore_always_crashes_ends_and_says_so():
    actor = Restorable.remote(crash)
    os.kill(get(actor.pid.remote()), signal.SIGKILL)
    with pytest.raises(ActorDiedError, match="died 4 time"):
        get(actor.pid.remote())


@pytest.mark.parametrize("ending", ["segfault", "exit", "kill"])
@pytest.mark.parametrize("kind", ["Threaded", "Async", "Pooled"])
def test_a_bad_call_fails_alone_though_others_are_running(ending, kind):
    end = ENDINGS[ending]

    class Threaded:
        def serve(self, seconds, is_bad):
            time.sleep(seconds)
            return end() if is_bad else "served"

    class Async:
        async def serve(self, seconds, is_bad):
            await asyncio.sleep(seconds)
            return end() if is_bad else "served"

    class Pooled:
        async def serve(self, seconds, is_bad):
            await asyncio.sleep(seconds)
            return await asyncio.to_thread(end) if is_bad else "served"

    actor = remote(max_concurrency=4, max_task_retries=1)(locals()[kind]).remote()
    with upwell.batch():
        bad = actor.serve.remote(0.1, True)
        sound = [actor.serve.remote(0.5, False) for _ in range(5)]
    with pytest.raises(ActorUnavailableError):
        get(bad)
    assert get(sound) == ["served"] * 5


def test_a_task_that_ends_its_worker_amid_a_bundle_has_no_more_retries_than_another(tmp_path):
    @remote(max_retries=2, on_divergence="warn")
    def brief(tally=None):
        if tally:
            _io.open(tally, "ab", buffering=0).write(b".")
            os._exit(1)

    for round_ in range(3):
        get([brief.remote() for _ in range(2000)])
        with upwell.batch():
            refs = [brief.remote(str(tmp_path / str(round_)) if index == 500 else None) for index in range(1000)]
        with pytest.raises(WorkerCrashedError):
            get(refs[500])
        assert (tmp_path / str(round_)).read_text() == "..."


def test_a_brief_task_is_not_charged_for_a_worker_that_died_before_it_began(tmp_path):
    @remote(max_retries=1)
    def brief(tally=None):
        return os.getpid() if tally is None or attempt(tally) > 1 else crash()

    for _ in range(200):
        last = get(brief.remote())
    os.kill(last, signal.SIGSTOP)
    until(lambda: psutil.Process(last).status() == psutil.STATUS_STOPPED)
    ref = brief.remote(tmp_path / "tally")
    upwell.wait([ref], timeout=0.5)
    os.kill(last, signal.SIGKILL)
    assert get(ref)


def test_a_brief_task_that_ends_its_worker_has_no_more_retries_than_another(tmp_path):
    @remote(max_retries=2)
    def brief(tally=None):
        return tally and attempt(tally) and crash()

    for round_ in range(3):
        for _ in range(200):
            get(brief.remote())
        with pytest.raises(WorkerCrashedError):
            get(brief.remote(tmp_path / str(round_)))
        assert (tmp_path / str(round_)).read_text() == "..."


@pytest.mark.parametrize("load", ["a large argument", "many calls"])
@pytest.mark.parametrize("ending", ENDINGS)
def test_every_call_that_had_returned_is_made_however_its_caller_ends(ending, load):
    calls, argument_bytes = (1, 20_000_000) if load == "a large argument" else (300, 20_000)

    @remote(max_retries=0)
    def call_and_end(counter):
        for _ in range(calls):
            counter.__ray_call__.remote(lambda self, _: self.add(), bytes(argument_bytes))
        counter.add.remote()
        ENDINGS[ending]()

    counter = Counter.remote()
    with pytest.raises(WorkerCrashedError):
        get(call_and_end.remote(counter))
    until(lambda: get(counter.add.remote(0)) == calls + 1)
