"""Jobs that keep other processes, which come back with them and are not replayed."""

import concurrent.futures
import ctypes
import functools
import logging
import multiprocessing
import os
import pty
import signal
import socket
import subprocess
import sys
import tempfile
import threading

import numpy as np
import psutil
import pytest

import upwell
from recovery.test_snapshots import OFTEN, beginnings, sign
from support import is_running, kill_process_of, until
from upwell import get, remote

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
DIARY = """
import ctypes, os, sys
place = 0x2880_0000_0000  # Where Go may put its heap, and the engine keeps room for output_snapshots.
ctypes.CDLL(None).mmap(ctypes.c_void_p(place), 4096, 3, 0x32, -1, 0)
diary, count = [], ctypes.c_int.from_address(place)
for _ in sys.stdin:
    assert count.value == len(diary)
    count.value += 1
    diary.append(os.urandom(4).hex())
    os.write(1, " ".join(diary).encode())
"""
"""Each subject answers as this does: with all that it has drawn so far, which no replay would draw again."""
SERVER = """
import asyncio, os, psutil
diary = []
async def serve(reader, writer):
    while await reader.readline():
        diary.append(await asyncio.to_thread(lambda: psutil.Process().name() and os.urandom(4).hex()))
        writer.write(" ".join(diary).encode() + b"\\n")
async def main():
    server = await asyncio.start_server(serve, "127.0.0.1")
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()
asyncio.run(main())
"""
BY_QUEUES = """
import os
diary = []
while asked.get():
    diary.append(os.urandom(4).hex())
    with count.get_lock():
        count.value += 1
    told.put(diary[:])
told.put("bye")
"""
IN_A_POOL = "(it := vars(__import__('sys')).setdefault('diary', [])).append(__import__('os').urandom(4).hex()) or it"


class Command:
    def __init__(self):
        self.errors = tempfile.TemporaryFile()  # noqa: SIM115
        command = f'"{sys.executable}" -c "$0"; echo ended $? >&2; exit 3'
        self.child = subprocess.Popen(["sh", "-c", command, DIARY], stderr=self.errors, bufsize=0, **PIPES)

    def step(self):
        self.child.stdin.write(b"\n")
        return os.read(self.child.stdout.fileno(), 1 << 16).split()

    def close(self):
        self.child.stdin.close()
        assert self.child.wait() == 3
        assert os.pread(self.errors.fileno(), 99, 0) == b"ended 0\n"


class Server:
    def __init__(self):
        self.child = subprocess.Popen([sys.executable, "-c", SERVER], start_new_session=True, **PIPES)
        self.link = socket.create_connection(("127.0.0.1", int(self.child.stdout.readline())))

    def step(self):
        self.link.sendall(b"\n")
        return self.link.recv(1 << 16).split()

    def close(self):
        assert self.child.poll() is None
        os.killpg(self.child.pid, signal.SIGTERM)
        assert self.child.wait() == -signal.SIGTERM


class Queues:
    def __init__(self, method):
        context = multiprocessing.get_context(method)
        self.shared = {"asked": context.Queue(), "told": context.Queue(), "count": context.Value("i")}
        self.child = context.Process(target=exec, args=(BY_QUEUES, self.shared))
        self.child.start()

    def step(self):
        self.shared["asked"].put(True)
        diary = self.shared["told"].get()
        assert self.shared["count"].value == len(diary)
        return diary

    def close(self):
        assert self.child.is_alive()
        self.shared["asked"].put(False)
        self.child.join()
        assert (self.child.exitcode, self.shared["told"].get()) == (0, "bye")


class Pool:
    def __init__(self):
        self.pool = multiprocessing.get_context("fork").Pool(1)

    def step(self):
        return self.pool.apply(eval, (IN_A_POOL, {}))

    def close(self):
        self.pool.terminate()
        self.pool.join()


class Executor:
    def __init__(self):
        self.pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))

    def step(self):
        return self.pool.submit(eval, IN_A_POOL, {}).result()

    def close(self):
        self.pool.shutdown()


class Manager:
    def __init__(self):
        self.manager = multiprocessing.get_context("fork").Manager()
        self.diary = self.manager.list()

    def step(self):
        self.diary.append(ctypes.CDLL(None).arc4random())
        return self.diary[:]

    def close(self):
        self.manager.shutdown()


class Environments:
    def __init__(self):
        import gymnasium

        class Diary(gymnasium.Env):
            observation_space, action_space = gymnasium.spaces.Box(0, 1, (1000,)), gymnasium.spaces.Discrete(2)

            def reset(self, **_):
                self.diary = np.zeros(1000, np.float32)
                return self.diary, {}

            def step(self, _):
                self.diary[np.count_nonzero(self.diary)] = np.random.default_rng().uniform(0.1, 1)
                return self.diary, 0.0, False, False, {}

        self.environments = gymnasium.vector.AsyncVectorEnv([Diary] * 3, context="fork")
        self.environments.reset()

    def step(self):
        return [tuple(it) for it in self.environments.step([0, 0, 0])[0].T.tolist() if it[0]]

    def close(self):
        self.environments.close()


class Loader:
    def __init__(self):
        import torch

        class Diaries(torch.utils.data.IterableDataset):
            def __iter__(self):
                diary = []
                while not diary.append(int.from_bytes(os.urandom(4), "little")):
                    yield torch.tensor(diary)

        self.batches = iter(torch.utils.data.DataLoader(Diaries(), num_workers=2, multiprocessing_context="fork"))

    def step(self):
        return list(zip(*(next(self.batches)[0].tolist() for _ in range(2)), strict=True))

    def close(self):
        workers, self.batches = self.batches._workers, None
        assert [it.exitcode for it in workers] == [0, 0]


class Script:
    """The shell's `$0` is Python, and its `$1` the diary."""

    def __init__(self, script):
        self.child = subprocess.Popen(["sh", "-c", script, sys.executable, DIARY], bufsize=0, **PIPES)

    step = Command.step

    def close(self):
        self.child.stdin.close()
        assert self.child.wait() == 0


SCRIPTS = {
    "timer": 'timeout 999 "$0" -c "$1"',
    "named pipe": 'cd $(mktemp -d); mkfifo pipe; cat pipe & "$0" -c "$1" > pipe; wait; rm -r $PWD',
    "daemon": 'exec 3<&0; ( ("$0" -c "$1" <&3 &) ) | cat',
    "removed folder": 'cd $(mktemp -d); rmdir $PWD; "$0" -Ic "$1" 5< /proc/meminfo',
}


class Terminal:
    """A shell has the diary as its foreground job. Half a line has always been typed, and its echo is unread."""

    def __init__(self):
        self.pid, self.master = pty.fork()
        if not self.pid:
            os.execlpe("sh", "sh", "-i", os.environ | {"PYTHON": sys.executable, "CODE": DIARY, "PS1": "<>"})
        self.read_until(b"<>")
        os.write(self.master, b'sed -un s/^half$//p | "$PYTHON" -c "$CODE    os.write(1, bytes([35]))"\nha')
        self.read_until(b"\nha")

    def read_until(self, end):
        text = b""
        while not text.endswith(end):
            text += os.read(self.master, 1)
        return text.removesuffix(end)

    def step(self):
        os.write(self.master, b"lf\n")
        echo, *diary = self.read_until(b"#").split()
        assert echo == (b"half" if diary[1:] else b"lf")
        os.write(self.master, b"ha")
        return diary

    def close(self):
        os.write(self.master, b"\x03")
        self.read_until(b"<>")
        os.write(self.master, b"exit 3\n")
        assert os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1]) == 3


SUBJECTS = {it.__name__: it for it in (Command, Server, Pool, Executor, Manager, Environments, Loader, Terminal)}
SUBJECTS |= {name: functools.partial(Script, script) for name, script in SCRIPTS.items()}
SUBJECTS |= {method: functools.partial(Queues, method) for method in ("fork", "spawn", "forkserver")}


@remote(num_cpus=0, runtime_env=OFTEN)
class Keeper:
    def __init__(self, subject, folder):
        sign(folder)
        logging.getLogger("keeper").addHandler(logging.FileHandler(folder / "log"))
        self.subject = SUBJECTS[subject]()

    def step(self):
        return self.subject.step()

    def close(self):
        self.subject.close()

    def descendants(self):
        with upwell.unrecorded(saves=False):
            return [it.pid for it in psutil.Process().children(recursive=True)]


def step(keeper, diary):
    longer = get(keeper.step.remote())
    assert longer[:-1] == diary
    return longer


@pytest.mark.parametrize(
    "subject", [pytest.param(it, marks=pytest.mark.heavy) if it == "Loader" else it for it in SUBJECTS]
)
def test_an_actors_children_come_back_as_they_were(on_cluster, tmp_path, subject):
    keeper, diary = Keeper.remote(subject, tmp_path), []
    for _ in range(2):
        for _ in range(3):
            diary = step(keeper, diary)
        old = get(keeper.descendants.remote())
        kill_process_of(keeper, tmp_path)
        diary = step(keeper, diary)
        until(lambda: not any(map(is_running, old)))  # noqa: B023
    get(keeper.close.remote())
    assert beginnings(tmp_path) == 1


def test_a_thread_that_waits_for_a_child_keeps_no_output_snapshot_in_reserve(on_cluster, tmp_path):
    def begin_output_snapshots(_self):
        threading.Thread(target=lambda: threading.Event().wait(), daemon=True).start()

    keeper = Keeper.remote("Pool", tmp_path)
    get(keeper.__ray_call__.remote(begin_output_snapshots))
    diary = step(keeper, [])
    get(keeper.__ray_call__.remote(lambda _: sign(tmp_path)))
    kill_process_of(keeper, tmp_path)
    step(keeper, diary)
    assert beginnings(tmp_path) == 2


def test_an_actor_is_saved_with_its_replies_again_once_its_child_has_closed_what_no_image_holds(on_cluster, tmp_path):
    def tell(self, line):
        self.shell = getattr(self, "shell", None) or subprocess.Popen("sh", bufsize=0, **PIPES)
        self.shell.stdin.write(f"{line}; echo\n".encode())
        self.shell.stdout.readline()

    keeper = Keeper.remote("Command", tmp_path)
    get(keeper.__ray_call__.remote(tell, "exec 5< /proc/thread-self/stat"))
    get(keeper.__ray_call__.remote(tell, "exec 5<&-"))
    diary = step(keeper, [])
    kill_process_of(keeper, tmp_path)
    step(keeper, diary)
