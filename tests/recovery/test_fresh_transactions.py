"""A transaction that is run afresh, since another process has changed its rows, must do to the outside what it had."""

import contextlib
import ctypes
import http.server
import multiprocessing
import os
import socket
import sqlite3
import subprocess
import threading
import urllib.request

import psutil
import pytest

import upwell
from recovery.pauses import pause_once
from support import until
from upwell.exceptions import NondeterminismError


def append(folder, _port, text):
    with open(folder / "out", "a") as out:
        out.write(text)


def insert(folder, _port, text):
    with contextlib.closing(sqlite3.connect(folder / "other.db")) as other, other:
        other.execute("insert into out values (?)", [text])


def post(_folder, port, text):
    urllib.request.urlopen(f"http://127.0.0.1:{port}/", text.encode()).read()


def converse(_folder, port, text):
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(f"POST / HTTP/1.0\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
        while connection.recv(1000):
            pass


def fork(*args):
    (child := multiprocessing.get_context("fork").Process(target=append, args=args)).start()
    child.join()


def write_natively(folder, _port, text):
    c = ctypes.CDLL(None)
    descriptor = c.open(bytes(folder / "out"), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    c.write(descriptor, text.encode(), len(text))
    c.close(descriptor)


DEEDS = {
    "native": write_natively,
    "fork": fork,
    "redirect": lambda folder, _, text: subprocess.run(f"echo {text} > {folder}/out", shell=True, check=True),
    "append": append,
    "write": lambda folder, _, text: (folder / "out").write_text(text),
    "run": lambda folder, _, text: subprocess.run(f"echo {text} >> {folder}/out", shell=True, check=True),
    "popen": lambda folder, _, text: subprocess.Popen(f"echo {text} >> {folder}/out", shell=True).wait(),
    "insert": insert,
    "post": post,
    "converse": converse,
}


@pytest.fixture
def run_afresh(idle_testbed, tmp_path, monkeypatch):
    """Runs `act(count, port)` in a transaction that reads 0 at first, and 10 when it is run again."""
    posts = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            posts.append(self.rfile.read(int(self.headers["Content-Length"])).decode())
            self.send_response(200)
            self.end_headers()

    def take(act, port, ending):
        db = sqlite3.connect(tmp_path / "counts.db", isolation_level=None, timeout=60)
        db.execute("begin immediate")
        ((count,),) = db.execute("select count from counter")
        act(count, port)
        pause_once(tmp_path)
        if not count or ending == "commit":
            db.execute("update counter set count = ?", [count + 1])
            db.execute("commit")
        elif ending == "rollback":
            db.rollback()
        elif ending == "close":
            db.close()
        return count

    class Threaded:
        def take(self, *args):
            return take(*args)

    class Async:
        async def take(self, *args):
            return take(*args)

    def run(act, ending="commit", kind=None):
        actor = kind and upwell.remote(max_concurrency=2)({"threaded": Threaded, "async": Async}[kind]).remote()
        result = (actor.take if kind else upwell.remote(take)).remote(act, server.server_port, ending)
        until((tmp_path / "pid").is_symlink)
        node = psutil.Process(idle_testbed.cluster.nodes()[0]["pid"])
        node.suspend()
        os.kill(int(os.readlink(tmp_path / "pid")), 9)
        db.execute("update counter set count = 10")
        node.resume()
        (tmp_path / "killed").touch()
        return upwell.get(result)

    def shown():
        written = (tmp_path / "out").read_text().split() if (tmp_path / "out").exists() else []
        return written + posts + [text for (text,) in other.execute("select * from out")]

    db, other = (
        sqlite3.connect(tmp_path / name, isolation_level=None, timeout=60) for name in ("counts.db", "other.db")
    )
    db.executescript("create table counter (count); insert into counter values (0)")
    other.execute("create table out (text)")
    monkeypatch.setenv("UPWELL_SNAPSHOT_INTERVAL_S", "off")  # From a snapshot it could not go back.
    idle_testbed.start(1, 1)
    run.shown, run.count = shown, lambda: db.execute("select count from counter").fetchone()[0]
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield run
        server.shutdown()
    assert idle_testbed.warnings()


@pytest.mark.parametrize("deed", DEEDS)
@pytest.mark.parametrize("is_omitted", [True, False])
def test_it_raises_if_it_leaves_out_or_alters_a_side_effect(run_afresh, tmp_path, deed, is_omitted):
    with pytest.raises(NondeterminismError, match=r"rows .*\.db"):
        run_afresh(lambda count, port: None if count and is_omitted else DEEDS[deed](tmp_path, port, str(count)))
    assert (run_afresh.shown(), run_afresh.count()) == (["0"], 10)


@pytest.mark.parametrize("ending", ["rollback", "close", "drop"])
def test_so_it_does_if_it_commits_nothing(run_afresh, tmp_path, ending):
    with pytest.raises(NondeterminismError, match=r"counts\.db"):
        run_afresh(lambda count, port: None if count else DEEDS["run"](tmp_path, port, "0"), ending)


@pytest.mark.parametrize("kind", ["threaded", "async"])
def test_so_does_a_concurrent_call_that_drops_its_connection(run_afresh, tmp_path, kind):
    with pytest.raises(NondeterminismError, match=r"counts\.db"):
        run_afresh(lambda count, port: None if count else DEEDS["run"](tmp_path, port, "0"), "drop", kind)


def test_so_it_does_if_it_writes_fewer_lines(run_afresh, tmp_path):
    def write(count, _port):
        with open(tmp_path / "out", "a", buffering=1) as out:
            for _ in range(1 if count else 2):
                out.write("line\n")

    with pytest.raises(NondeterminismError, match=r"counts\.db"):
        run_afresh(write)


@pytest.mark.parametrize("deed", DEEDS)
def test_it_commits_if_its_side_effects_rest_on_no_row(run_afresh, tmp_path, deed):
    def act(count, port):
        subprocess.check_output(["echo", str(count)])
        DEEDS[deed](tmp_path, port, "same")

    assert (run_afresh(act), run_afresh.shown(), run_afresh.count()) == (10, ["same"], 11)
