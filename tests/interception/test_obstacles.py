"""An output that needs a snapshot waits for it. If an obstacle lasts, its task or call fails with nothing shown."""

import ctypes
import functools
import os
import re
import subprocess
import threading
import time

import pytest

import upwell
from interception import matrix
from recovery.pauses import kill_paused
from support import until
from upwell.exceptions import NondeterminismError

OBSTRUCTED = "needs an output snapshot, and can have none, since .*"


def make_obstacle():
    """No snapshot stops so many threads. Returns what ends them."""
    libc, semaphore, threads = ctypes.CDLL(None), (ctypes.c_long * 4)(), [ctypes.c_ulong() for _ in range(2100)]
    libc.sem_init(semaphore, 0, 0)
    libc.pthread_attr_init(attributes := (ctypes.c_long * 8)())
    libc.pthread_attr_setstacksize(attributes, 1 << 16)
    for thread in threads:
        assert libc.pthread_create(ctypes.byref(thread), attributes, libc.sem_wait, semaphore) == 0
    ctypes.kept = semaphore
    return lambda: ([libc.sem_post(semaphore) for _ in threads], [libc.pthread_join(it, None) for it in threads])


def make_obstacle_until(path):
    def clear(libc, end_obstacle):
        while libc.access(bytes(path), 0):
            libc.usleep(20_000)
        end_obstacle()

    threading.Thread(target=clear, args=[ctypes.CDLL(None), make_obstacle()]).start()


@upwell.remote
def beside_an_obstacle(program, folder, ledger):
    make_obstacle()
    return program.step(folder, ledger, 1)


@pytest.mark.program(seconds=25)
@pytest.mark.parametrize("output", ["call", "folder", "native", "append"])
def test_a_task_fails_before_anything_takes_effect(testbed, folder, output, matrix_by_value):
    (folder / "shown").mkdir()
    (folder / "shown" / "log").touch() if output == "append" else None
    program, ledger = matrix.Program("task", "default", "entropy", output, "never"), matrix.Ledger.remote()
    with pytest.raises(NondeterminismError, match=OBSTRUCTED + "more than 1024 threads"):
        upwell.get(beside_an_obstacle.remote(program, folder, ledger))
    assert program.shown(folder, ledger) == []
    assert any("waits for a snapshot" in it and "more than 1024 threads" in it for it in testbed.warnings())


@pytest.mark.program(seconds=15)
@pytest.mark.parametrize("output", ["call", "native"])
def test_an_output_outwaits_an_obstacle_that_goes(testbed, folder, output, matrix_by_value):
    @upwell.remote
    def hindered():
        make_obstacle_until(folder / "clear")
        return program.step(folder, ledger, 1)

    (folder / "shown").mkdir()
    program, ledger = matrix.Program("task", "default", "entropy", output, "after"), matrix.Ledger.remote()
    result = hindered.remote()
    until(lambda: any("waits for a snapshot" in it for it in testbed.warnings()))
    assert program.shown(folder, ledger) == []
    (folder / "clear").touch()
    kill_paused(folder)
    assert [upwell.get(result)] == program.shown(folder, ledger)


@pytest.mark.program(seconds=25)
def test_a_print_waits_for_an_obstacle_but_fails_no_task(testbed, folder, capsys):
    @upwell.remote
    def talk():
        make_obstacle()
        ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
        print("drew", drawn.raw.hex())
        while ctypes.CDLL(None).access(bytes(folder / "heard"), 0):
            time.sleep(0.05)
        return drawn.raw.hex()

    result = talk.remote()
    shown = until(lambda: re.search(r"drew (\w+)", capsys.readouterr().out))
    (folder / "heard").touch()
    assert upwell.get(result) == shown[1]
    assert any("waits for a snapshot" in it for it in testbed.warnings())


class Keeper:
    def __init__(self):
        self.keys = []

    def add(self, ledger=None, hinder=bool):
        if ledger:
            upwell.get(ledger.add.remote(matrix.from_entropy()))
        hinder()
        self.keys.append(matrix.from_entropy())
        return self.keys[:]

    def start_native_thread(self):
        libc = ctypes.CDLL(None)
        libc.pthread_create(ctypes.byref(thread := ctypes.c_ulong()), None, libc.getpid, None)
        libc.pthread_join(thread, None)


class AsyncKeeper(Keeper):
    async def rest(self):
        pass


@pytest.mark.program(seconds=25)
@pytest.mark.parametrize("has_called", [False, True])
@pytest.mark.parametrize("kind", ["plain", "with_cuts", "threaded", "async"])
def test_a_call_fails_before_its_reply_and_its_actor_lives(testbed, folder, kind, has_called, matrix_by_value):
    """A snapshot may have found a concurrent call on its way to the obstacle, and it is then unwound from there."""
    options, is_plain = {"max_concurrency": 2} if kind == "threaded" else {}, kind in ("plain", "with_cuts")
    keeper = upwell.remote(num_cpus=0, **options)(AsyncKeeper if kind == "async" else Keeper).remote()
    if kind == "with_cuts":
        upwell.get(keeper.start_native_thread.remote())
    ledger, first = matrix.Ledger.remote(), upwell.get(keeper.add.remote())
    hinder = make_obstacle if is_plain else functools.partial(make_obstacle_until, folder / "clear")
    with pytest.raises(NondeterminismError, match=OBSTRUCTED + "more than 1024 threads"):
        upwell.get(keeper.add.remote(ledger if has_called else None, hinder))
    (folder / "clear").touch()
    *earlier, _ = upwell.get(keeper.add.remote())
    assert (earlier if is_plain else earlier[:1]) == first and len(matrix.told(None, ledger)) == has_called
    assert any("waits for a snapshot" in it for it in testbed.warnings())


@pytest.mark.parametrize("output", ["call", "folder"])
def test_one_that_may_diverge_goes_on_with_a_warning(testbed, folder, output, matrix_by_value):
    (folder / "shown").mkdir()
    program, ledger = matrix.Program("task", "default", "entropy", output, "never"), matrix.Ledger.remote()
    key = upwell.get(beside_an_obstacle.options(on_divergence="warn").remote(program, folder, ledger))
    assert program.shown(folder, ledger) == [key]
    assert any("without an output snapshot" in it and "more than 1024 threads" in it for it in testbed.warnings())


@pytest.fixture
def gpu():
    """A path to an empty file that calls itself /dev/nvidia0, from the mount namespace of another process."""
    script = "mount -t tmpfs none /dev && touch /dev/nvidia0 && echo && read _"
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        yield f"/proc/{holder.pid}/root/dev/nvidia0"


@pytest.mark.parametrize("output", ["call", "folder"])
def test_beside_a_gpu_it_warns_and_its_replay_fails_before_a_second_version_takes_effect(
    testbed, folder, gpu, output, matrix_by_value
):
    @upwell.remote
    def beside_a_gpu():
        with upwell.unrecorded(saves=False):
            os.open(gpu, os.O_RDONLY)
        return program.step(folder, ledger, 1)

    (folder / "shown").mkdir()
    program, ledger = matrix.Program("task", "default", "entropy", output, "after"), matrix.Ledger.remote()
    result = beside_a_gpu.remote()
    kill_paused(folder)
    with pytest.raises(NondeterminismError):
        upwell.get(result)
    assert len(program.shown(folder, ledger)) == 1
    assert any("without an output snapshot" in it and "uses a GPU" in it for it in testbed.warnings())


def test_what_was_in_one_tasks_way_does_not_count_against_the_next(idle_testbed, tmp_path, matrix_by_value):
    @upwell.remote(on_divergence="warn")
    def make_folders(is_hindered):
        libc, end_obstacle = ctypes.CDLL(None), make_obstacle() if is_hindered else bool
        for _ in range(3):
            libc.mkdir(bytes(tmp_path / matrix.from_entropy()), 0o700)
        end_obstacle()

    idle_testbed.start(1, 1)
    upwell.get([make_folders.options(name=name).remote(name == "hindered") for name in ("hindered", "free")])
    assert [it.split()[0] for it in idle_testbed.warnings()] == ["hindered"]


@pytest.mark.program(seconds=45)
def test_a_threads_change_beside_one_endless_operation_fails_its_task(testbed, folder, library):
    @upwell.remote
    def spin():
        is_done, path = bytearray(4), bytes(folder / "made")
        ctypes.PyDLL(library).make_folder_in_thread(path, ctypes.byref(ctypes.c_int.from_buffer(is_done)))
        any(iter(functools.partial(any, is_done), True))

    with pytest.raises(NondeterminismError, match=OBSTRUCTED + "keeps the interpreter"):
        upwell.get(spin.remote())
    assert not (folder / "made").exists()
    assert any("waits for a snapshot" in it and "keeps the interpreter" in it for it in testbed.warnings())
