"""A library finds that its process and its threads are who they were, after any recovery."""

import importlib
import ssl
import sys

import pytest

import upwell
from support import Counter, crash, kill_process_of, once_exists, until
from upwell._core import recording

LIBRARY = """
import ctypes, os, queue, threading

libc = ctypes.CDLL(None)
GETPID, GETTID, TGKILL = 39, 186, 234

def ids():
    native = libc.getpid(), libc.syscall(GETPID), libc.gettid(), libc.syscall(GETTID)
    return os.getpid(), threading.get_ident(), threading.get_native_id(), *native

class Service:
    def __init__(self):
        self.first, self.questions, self.answers = ids(), queue.SimpleQueue(), queue.SimpleQueue()
        self.thread = threading.Thread(target=self.serve, daemon=True)
        self.thread.start()

    def serve(self):
        libc.prctl(15, b"service")
        first = ids()
        while self.questions.get():
            self.answers.put(ids() == first)

    def same(self):
        self.questions.put(True)
        return ids() == self.first and self.answers.get()

    def usable(self):
        pid, thread = libc.getpid(), self.thread.native_id
        names = [open(f"/proc/{it}/task/{thread}/comm").read() for it in ("self", pid)]
        assert names == ["service\\n"] * 2
        return libc.syscall(TGKILL, pid, thread, 0) == 0 < len(os.sched_getaffinity(thread))

    def fork_is_another(self):
        own = os.getpid()
        if not (child := os.fork()):
            os._exit(os.getpid() in (own, self.first[0]) or not libc.getppid() == self.first[3] != libc.getpid())
        return os.waitpid(child, 0)[1] == 0

def finds_own_pid(journal):
    journal.write_text(line := str(os.getpid()))
    return journal.read_text() == line

def sign(journal, kind):
    line = str(getattr(threading, kind)())
    with open(journal, "a") as file:
        print(line, file=file)
    return line
"""


@pytest.fixture
def load(idle_testbed, tmp_path):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "identified.py").write_text(LIBRARY)
    idle_testbed.start()
    return lambda: sys.path.append(str(folder)) or importlib.import_module("identified")


@upwell.remote
class Host:
    def __init__(self, load):
        self.service = load().Service()

    def call(self, name):
        return getattr(self.service, name)()


def test_ids_stay_the_same_and_stay_usable_through_restores(load, tmp_path):
    host = Host.remote(load)
    for _ in range(3):
        assert upwell.get([host.call.remote(it) for it in ("same", "usable", "fork_is_another")]) == [True] * 3
        kill_process_of(host, tmp_path)


def test_an_actor_survives_though_a_package_has_looked_for_its_pid_in_a_file(load, tmp_path):
    counter, journal = Counter.remote(), tmp_path / "journal"
    for _ in range(2):
        assert upwell.get(counter.__ray_call__.remote(lambda _: load().finds_own_pid(journal)))
        kill_process_of(counter, tmp_path)


@pytest.mark.parametrize("kind", ["get_ident", "get_native_id"])
def test_a_task_finds_its_own_line_in_a_journal_on_the_next_node(load, idle_testbed, tmp_path, kind):
    @upwell.remote
    def study(journal, gate):
        line = load().sign(journal, kind)
        upwell.get(gate)
        return journal.read_text().split() == [line]

    result = study.remote(journal := tmp_path / "journal", [once_exists.remote(tmp_path / "open")])
    until(lambda: journal.exists() and journal.read_text())
    idle_testbed.kill_node_of("study")
    (tmp_path / "open").touch()
    assert upwell.get(result)


def test_a_restored_process_does_not_draw_the_keys_of_a_lost_attempt(idle_testbed, tmp_path):
    @upwell.remote
    class Signer:
        def warm_up(self):
            return ssl.RAND_bytes(16)

        def sign(self, path):
            with recording._Unrecorded():  # As for a handshake, which nothing saves.
                key = ssl.RAND_bytes(16)
                if not path.exists():
                    path.write_bytes(key)
                    crash()
            return key

    idle_testbed.start()
    signer = Signer.remote()
    upwell.get(signer.warm_up.remote())
    assert upwell.get(signer.sign.remote(tmp_path / "key")) != (tmp_path / "key").read_bytes()
