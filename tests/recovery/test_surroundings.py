"""A replay on a node with other variables and cores is shown the first ones, and makes the same tracebacks."""

import ctypes
import logging
import multiprocessing
import os
import sqlite3
import subprocess
import traceback
import urllib.request

import numpy as np
import psutil
import pytest

import upwell
from support import until

NAME = "SURROUNDINGS_TEST"


@upwell.remote
class Notebook:
    def __init__(self):
        self.notes = []

    def note(self, read, *args):
        self.notes.append(read(*args))
        return self.notes[-1]

    def all(self):
        return self.notes


def restart(testbed):
    testbed.stop()
    testbed.restart_nodes()


def is_stored(testbed, text):
    return subprocess.run(["grep", "-rqsF", "-D", "skip", text, testbed.cluster.directory]).returncode == 0


def in_c():
    (getenv := ctypes.CDLL(None).getenv).restype = ctypes.c_char_p
    return getenv(NAME.encode())


def set_and_put_back():
    before = os.environ.pop(NAME, None)
    os.environ[NAME] = "second"
    seen = os.environ.pop(NAME)
    os.environ.update({NAME: before} if before else {})
    return before, seen


def pass_on(path):
    return subprocess.run(f"echo ran >> {path}", shell=True, env=os.environ | {"EXTRA": "1"}).returncode


@pytest.mark.parametrize(("before", "after"), [("first", "second"), ("first", None), (None, "second")])
def test_a_replay_reads_the_variables_that_were_read_and_new_work_reads_the_new(
    idle_testbed, monkeypatch, tmp_path, before, after
):
    def use(value):
        monkeypatch.setenv(NAME, value) if value else monkeypatch.delenv(NAME, raising=False)

    use(before)
    idle_testbed.start()
    notebook = Notebook.remote()
    reads = (
        lambda: os.getenv(NAME),
        lambda: NAME.encode() in os.environb,
        lambda: (len(os.environ), dict(os.environ).get(NAME)),
        lambda: os.path.expandvars(f"${NAME}"),
        in_c,
        set_and_put_back,
        lambda: pass_on(tmp_path / "runs"),
    )
    notes = upwell.get([notebook.note.remote(read) for read in reads])
    use(after)
    restart(idle_testbed)
    assert upwell.get(notebook.all.remote()) == notes and notes[0] == before
    assert (tmp_path / "runs").read_text() == "ran\n"
    assert upwell.get(Notebook.remote().note.remote(reads[0])) == after


def test_a_variable_that_the_program_has_not_asked_for_reaches_no_disk(idle_testbed, monkeypatch):
    monkeypatch.setenv(NAME, secret := os.urandom(16).hex())
    monkeypatch.setenv("SURROUNDINGS_SHOWN", shown := f"setting-{int.from_bytes(os.urandom(4), 'big')}")
    idle_testbed.start()

    def read():
        with upwell.unrecorded(saves=False):
            os.getenv(NAME)
        return len(urllib.request.getproxies()) + len(os.environ["SURROUNDINGS_SHOWN"])

    upwell.get((notebook := Notebook.remote()).note.remote(read))
    until(lambda: is_stored(idle_testbed, shown))
    assert not is_stored(idle_testbed, secret) and notebook


def test_a_variable_that_may_be_a_secret_reaches_no_disk_though_it_is_read(idle_testbed, monkeypatch):
    secrets = {
        NAME: "9f8e7d6c5b4a3210",
        "PGPASSWORD": "correcthorse",
        "DB_PW": "batterystaple",
        "DB": "db://me:tiger@x",
    }
    for name, value in secrets.items():
        monkeypatch.setenv(name, value)
    idle_testbed.start()

    def read():
        return [len(os.environ[name]) for name in names], len(in_c()), len(os.environ.copy()[NAME])

    names, notebook = list(secrets), Notebook.remote()
    note = upwell.get(notebook.note.remote(read))
    upwell.get(upwell.remote(lambda: upwell.get(notebook.note.remote(len, read()))).remote())
    assert [it for it in secrets.values() if is_stored(idle_testbed, it)] == []
    monkeypatch.setenv(NAME, "0a1b2c3d4e5f6789")
    restart(idle_testbed)
    assert upwell.get(notebook.all.remote()) == [note, 3]
    (warning,) = until(idle_testbed.warnings)
    assert f"variable {NAME} has changed" in warning


def test_a_replay_is_told_of_the_first_machine(testbed):
    def pin():
        os.sched_setaffinity(0, cores := os.sched_getaffinity(0))
        return sorted(cores)

    def count_traffic():
        with open("/sys/class/net/lo/statistics/rx_bytes") as counter:
            upwell.get(upwell.put("this changes it while it is open"))
            return counter.read()

    def ask_in_c():
        libc, mask, memory = ctypes.CDLL(None), ctypes.create_string_buffer(128), ctypes.create_string_buffer(128)
        results = libc.sched_getaffinity(0, len(mask), mask), libc.sysinfo(memory), libc.get_nprocs()
        return results, libc.sysconf(os.sysconf_names["SC_AVPHYS_PAGES"]), mask.raw, memory.raw

    notebook, cores = Notebook.remote(), os.sched_getaffinity(0)
    reads = (
        lambda: psutil.Process().cpu_affinity(),
        lambda: (multiprocessing.cpu_count(), os.sysconf("SC_AVPHYS_PAGES")),
        count_traffic,
        pin,
        ask_in_c,
    )
    notes = upwell.get([notebook.note.remote(read) for read in reads])
    os.sched_setaffinity(0, sorted(cores)[1:] or cores)
    try:
        restart(testbed)
    finally:
        os.sched_setaffinity(0, cores)
    assert upwell.get(notebook.all.remote()) == notes


def test_a_traceback_keeps_the_lines_of_a_file_that_has_been_edited(testbed, folder):
    (path := folder / "script.py").write_text(source := "total = 1 / 0\n")

    def report():
        try:
            exec(compile(source, path, "exec"))
        except ZeroDivisionError as error:
            return traceback.format_exc(), traceback.format_tb(error.__traceback__)

    note = upwell.get((notebook := Notebook.remote()).note.remote(report))
    path.write_text("edited = True\n")
    testbed.kill_node_of("Notebook")
    assert upwell.get(notebook.all.remote()) == [note] and "total = 1 / 0" in note[0]


def innermost(error):
    link = error.__traceback__
    while link.tb_next:
        link = link.tb_next
    return link.tb_frame.f_code.co_name, link.tb_lineno


def refuse_connection():
    import httpx

    httpx.get("http://127.0.0.1:1", trust_env=False)


@pytest.mark.parametrize(
    "describe",
    [
        lambda error: (traceback.format_exc(), traceback.format_exc(-1), traceback.format_stack()),
        lambda error: (traceback.format_tb(error.__traceback__), tuple(traceback.extract_tb(error.__traceback__)[-1])),
        lambda error: (logging.Formatter().formatException((None, error, error.__traceback__)), repr(error.__cause__)),
        innermost,
    ],
    ids=["text", "frames", "log and cause", "walk"],
)
def test_a_replayed_error_is_described_as_it_was(testbed, folder, describe):
    def report(fail):
        try:
            fail()
        except Exception as error:
            return describe(error)
        raise AssertionError("it has not failed")

    def wrap():
        try:
            os.mkdir(folder)
        except OSError as error:
            raise RuntimeError("wrapped") from error

    failures = (
        lambda: subprocess.run(["false"], check=True),
        lambda: np.load(folder / "absent"),
        lambda: sqlite3.connect(folder / "db").execute("select * from absent"),
        lambda: upwell.get(upwell.remote(lambda: 1 / 0).remote()),
        refuse_connection,
        wrap,
    )
    notebook = Notebook.remote()
    notes = [upwell.get(notebook.note.remote(report, fail)) for fail in failures]
    testbed.kill_node_of("Notebook")
    assert upwell.get(notebook.all.remote()) == notes
