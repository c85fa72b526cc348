"""What a step has done to files, other processes and servers is not done again by its replay."""

import asyncio
import collections
import concurrent.futures
import contextlib
import fcntl
import http.server
import importlib.machinery
import importlib.util
import itertools
import json
import multiprocessing
import multiprocessing.pool
import os
import pathlib
import queue
import random
import runpy
import shutil
import signal
import socket
import socketserver
import sqlite3
import ssl
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import urllib.request
import uuid
import zipfile

import numpy as np
import pytest
import requests

import upwell
from support import until

from .service import serve
from .test_inputs import Sink, append, interrupted, run_through_a_death


def once(testbed, work, meanwhile=lambda: None):
    """What `work` returns in a task that is killed after it. Its replay must return the same."""

    def program(sink):
        upwell.get(sink.add.remote(result := work()))
        return result

    returned, sent = run_through_a_death(testbed, 1, program, meanwhile=meanwhile)
    assert [returned] == sent
    return returned


def write_by_descriptor(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    os.write(descriptor, b"first")
    os.close(descriptor)


def write_by_rename(path):
    with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as file:
        file.write("first")
    os.replace(file.name, path)


def write_an_archive(path):
    with zipfile.ZipFile(path, "w") as archive:
        archive.writestr("first", "first")


def write_an_array(path):
    with path.open("wb") as file:
        np.save(file, np.ones(1000))


def write_a_bare_array(path):
    np.arange(3).tofile(path)


def unpack(path):
    with tempfile.TemporaryDirectory() as scratch:
        pathlib.Path(scratch, "member").write_text("first")
        with tarfile.open(f"{scratch}/all.tar", "w") as archive:
            archive.add(f"{scratch}/member", path.name)
        with tarfile.open(f"{scratch}/all.tar") as archive:
            archive.extractall(path.parent, filter="data")


def write_by_a_child(path):
    with path.open("w") as file:
        subprocess.Popen(["echo", "first"], stdout=file).wait()


def write_and_stream(path):
    with subprocess.Popen(f"date +%N | tee {path}; date +%N", shell=True, stdout=subprocess.PIPE) as child:
        return list(child.stdout)


def change_in_place(path):
    os.truncate(path, 2), os.chmod(path, 0o600), os.utime(path, (1, 1))


CHANGES = (
    write_by_descriptor,
    write_by_rename,
    write_an_archive,
    write_an_array,
    write_a_bare_array,
    unpack,
    write_by_a_child,
    write_and_stream,
    change_in_place,
)


def test_no_way_of_changing_a_file_undoes_later_work(testbed, folder):
    paths = {change: folder / change.__name__ for change in CHANGES}
    paths[change_in_place].write_text("before")

    def later_work():
        for path in paths.values():
            path.write_text("later")
            path.chmod(0o640)

    once(testbed, lambda: [change(path) for change, path in paths.items()], later_work)
    found = {it.name: (it.read_bytes(), it.stat().st_mode & 0o777, it.stat().st_mtime > 1) for it in folder.iterdir()}
    assert found == {path.name: (b"later", 0o640, True) for path in paths.values()}


def test_scratch_that_has_been_removed_is_made_again_for_native_code(testbed, folder):
    def work():
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            sqlite3.connect(f"{scratch}/table").execute("create table rows (x)")
            subprocess.run(["cp", f"{scratch}/table", f"{scratch}/copy"], check=True)
            tables = sqlite3.connect(f"{scratch}/copy").execute("select name from sqlite_master").fetchall()
        (folder / "model").write_text("four")
        with upwell.unrecorded():
            model = (folder / "model").read_text()
        (folder / "model").unlink()
        with tempfile.TemporaryFile() as output:
            subprocess.run(["date", "+%N"], stdout=output, check=True)
            output.seek(0)
            return tables, model, output.read()

    assert once(testbed, work)[:2] == ([("rows",)], "four")
    assert not os.listdir(folder)


@pytest.mark.parametrize("mode", ["w", "w+", "a", "r+"])
def test_a_file_that_was_still_open_goes_on_from_where_it_was(testbed, folder, mode):
    (folder / "draft").touch()

    def program(sink):
        with open(folder / "draft", mode) as file:
            for row in range(6):
                print(row, file=file, flush=row % 2)
                if row == 1:
                    subprocess.run(["echo", "child"], stdout=file, check=True)
                    os.rename(folder / "draft", folder / "rows")
                upwell.get(sink.add.remote(row))
                while row == 4 and not upwell.get(sink.has_opened.remote()):
                    time.sleep(0.05)

    run_through_a_death(testbed, 5, program)
    assert {path.name: path.read_text().split() for path in folder.iterdir()} == {"rows": [*"01", "child", *"2345"]}


def test_writes_that_died_in_a_machines_cache_are_made_again(testbed, folder):
    def program(sink):
        with open(folder / "rows", "w") as file:
            print("early", file=file, flush=True)
            upwell.get(sink.add.remote(None))
            while not upwell.get(sink.has_opened.remote()):
                time.sleep(0.05)
            print("late", file=file)

    run_through_a_death(testbed, 1, program, meanwhile=lambda: os.truncate(folder / "rows", 0))
    assert (folder / "rows").read_text() == "early\nlate\n"


@pytest.mark.parametrize("max_concurrency", [1, 2])
def test_a_file_that_is_open_across_calls_is_written_once(testbed, folder, max_concurrency):
    @upwell.remote(max_concurrency=max_concurrency)
    class Scribe:
        def __init__(self):
            self.log = open(folder / "log", "a")  # noqa: SIM115

        def begin(self, text):
            self.draft = open(folder / "draft", "w")  # noqa: SIM115
            print(text, end="", file=self.draft, flush=True)
            os.fsync(self.draft.fileno())

        def end(self, number):
            self.draft.close()
            print(number, file=self.log, flush=True)

    scribe = Scribe.remote()
    for number, text in enumerate(["a long first draft", "second"]):
        upwell.get(scribe.begin.remote(text)), upwell.get(scribe.end.remote(number))
    append(folder / "draft", ", edited")
    testbed.kill_node_of("Scribe")
    upwell.get(scribe.end.remote(2))
    assert ((folder / "log").read_text(), (folder / "draft").read_text()) == ("0\n1\n2\n", "second, edited")


def test_an_actors_own_thread_moves_each_file_once(testbed, folder):
    for name in "abc":
        (folder / name).write_text(name)

    @upwell.remote
    class Collector:
        def __init__(self):
            self.seen = []
            threading.Thread(target=self._collect).start()

        def _collect(self):
            for path in sorted(folder.iterdir()):
                self.seen.append(path.read_text())
                path.unlink()

        def read(self):
            return self.seen

    collector = Collector.remote()
    until(lambda: not os.listdir(folder))
    testbed.kill_node_of("Collector")
    until(lambda: len(upwell.get(collector.read.remote())) == 3)
    assert upwell.get(collector.read.remote()) == list("abc")


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_requests_need_no_server_and_are_told_apart_by_their_bodies(testbed, folder, scheme):
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"])) + os.urandom(8).hex().encode()
            self.send_response(200)
            if self.path == "/stream":
                self.send_header("Transfer-Encoding", "chunked")
                body = b"".join(b"%x\r\n%s\r\n" % (len(piece), piece) for piece in (body + b"\n", body * 9000, b""))
            else:
                self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    key, certificate = folder / "key", folder / "certificate"
    if scheme == "https":
        request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
        subprocess.run(["openssl", *request.split(), "-keyout", key, "-out", certificate], check=True)
        (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(certificate, key)
        server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"{scheme}://127.0.0.1:{server.server_port}"

    def work():
        with requests.Session() as session:
            session.trust_env, session.verify = False, str(certificate)
            with upwell.unrecorded():
                is_cold = (folder / "killed").exists()
            for body in ["cached"] * (not is_cold) + ["wanted"]:
                answer = session.post(url, body).text
            lines = list(session.post(f"{url}/stream", "x", stream=True).iter_lines())
        trust = ssl.create_default_context(cafile=certificate) if scheme == "https" else None
        return answer, lines, urllib.request.urlopen(url, b"plain", context=trust).read()

    def stop():
        server.shutdown(), server.server_close(), (folder / "killed").touch()

    answer, lines, plain = once(testbed, work, stop)
    assert answer.startswith("wanted") and lines[1] == lines[0] * 9000 and plain.startswith(b"plain")


COUNTING_SERVER = """
import http.server, itertools, sys
counts = itertools.count(1)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(1), self.send_response(200), self.end_headers(), self.wfile.write(b"%d" % next(counts))
server = http.server.HTTPServer(("127.0.0.1", int(sys.argv[1])), Handler)
print("ready", flush=True)
server.serve_forever()
"""


def test_a_server_that_is_a_child_is_started_again_and_sent_the_same(testbed):
    with http.server.HTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler) as probe:
        port = probe.server_port

    def program(sink):
        child = subprocess.Popen([sys.executable, "-c", COUNTING_SERVER, str(port)], stdout=subprocess.PIPE)
        child.stdout.readline()
        for number in range(4):
            upwell.get(sink.add.remote(int(urllib.request.urlopen(f"http://127.0.0.1:{port}", b"x").read())))
            while number == 1 and not upwell.get(sink.has_opened.remote()):
                time.sleep(0.05)
        child.kill()

    assert run_through_a_death(testbed, 2, program)[1] == [1, 2, 3, 4]
    (warning,) = testbed.warnings()
    assert "the command python" in warning and "is made again" in warning


def test_a_pipeline_of_children_is_replayed(testbed):
    def work():
        os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "off"  # A savepoint would hold them, and nothing would be replayed.
        first = subprocess.Popen(["seq", "100000"], stdout=subprocess.PIPE)
        count = subprocess.check_output(["wc", "-l"], stdin=first.stdout)
        sorter = subprocess.Popen(["sort", "-R"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        return int(count), first.wait(), sorter.communicate("\n".join("abcdefgh"))[0], os.popen("date +%N").read()

    assert once(testbed, work)[:2] == (100000, 0)
    (warning,) = testbed.warnings()  # Nothing has waited for that one, so it may not have ended.
    assert "the command date" in warning and "is made again" in warning


@pytest.mark.parametrize("length", [2, 3_000_000])
def test_a_task_adds_to_a_map_once(testbed, folder, length):
    np.zeros(length, np.int64).tofile(path := folder / "counts")

    def program(sink):
        np.memmap(path, np.int64, "r+")[-1] += 1
        sink.add.remote(None)
        counts = np.memmap(path, np.int64, "r+")
        for number in range(6):
            counts[0] += 1
            upwell.get(sink.add.remote(int(counts[0])))
            while number == 3 and not upwell.get(sink.has_opened.remote()):
                time.sleep(0.05)

    def add_later():
        np.memmap(path, np.int64, "r+")[-1] += 100

    assert run_through_a_death(testbed, 5, program, meanwhile=add_later)[1] == [None, 1, 2, 3, 4, 5, 6]
    assert np.fromfile(path, np.int64).tolist() == [6, *[0] * (length - 2), 101]


def test_a_large_map_that_its_task_had_made_is_begun_afresh_unless_another_has_filled_it(testbed, folder):
    @upwell.remote
    def survey():
        given = np.memmap(folder / "given", np.uint8, "w+", shape=40 << 20)
        subprocess.run(f"printf x 1<> {folder}/given", shell=True, check=True)
        first = np.memmap(folder / "first", np.uint8, "w+", shape=40 << 20)
        first[5] += 1
        second = np.lib.format.open_memmap(folder / "second.npy", "w+", np.uint8, (2 << 30,))
        for grid in first, second:
            grid[-1] += 1
            append(folder / "progress", "done")
        with upwell.unrecorded():
            (folder / "ready").touch()
            until((folder / "killed").exists)
        return [int(it) for it in (given[0], first[5], first[-1], np.load(folder / "second.npy", "r")[-1])]

    counts = survey.remote()
    until((folder / "ready").exists)
    testbed.kill_node_of("survey")
    (folder / "killed").touch()
    assert upwell.get(counts) == [ord("x"), 1, 1, 1]


def test_a_lock_that_was_held_at_the_death_is_held_again(testbed, folder):
    def is_taken():
        with upwell.unrecorded(), open(folder / "lock", "a") as other:
            try:
                fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    def program(sink):
        os.makedirs(name=folder, exist_ok=True)
        with open(folder / "lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            upwell.get(sink.add.remote(None))
            while not upwell.get(sink.has_opened.remote()):
                time.sleep(0.05)
            return is_taken()

    assert run_through_a_death(testbed, 1, program)[0]


def test_threads_write_their_files_while_another_is_still_replaying(testbed, folder):
    def write():
        with open(folder / "begun", "w") as file:
            print("early", file=file, flush=True)
            with upwell.unrecorded():
                (folder / "waiting").touch()
                until((folder / "killed").exists)
            print("late", file=file)
        with open(folder / "new", "wb") as file:
            np.save(file, np.arange(3))
        (folder / "text").write_text("whole")

    def program(sink):
        (writer := threading.Thread(target=write)).start()
        with upwell.unrecorded():
            until((folder / "waiting").exists)
            is_replay = (folder / "killed").exists()
        if is_replay:
            writer.join()
        upwell.get(sink.add.remote(None))
        writer.join()

    ref = interrupted.remote(sink := Sink.remote(), program)
    until(lambda: upwell.get(sink.read.remote()))
    testbed.kill_node_of("interrupted")
    (folder / "killed").touch()
    upwell.get([sink.open.remote(), ref])
    assert [(folder / name).read_text() for name in ("begun", "text")] == ["early\nlate\n", "whole"]
    assert np.load(folder / "new").tolist() == [0, 1, 2]


def test_a_replay_makes_shared_memory_whose_file_is_named_after_its_process(testbed):
    def work():
        counts = multiprocessing.Array("i", 2)
        counts[0] += 1
        return counts[:]

    assert once(testbed, work) == [1, 0]


def test_a_replay_listens_at_the_path_that_it_had_cleared(testbed, folder):
    def work():
        (folder / "s").unlink(missing_ok=True)
        with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
            server.bind(str(folder / "s")), server.listen()
            return client.connect_ex(str(folder / "s"))

    assert once(testbed, work) == 0


def test_a_command_may_be_given_its_variables_as_bytes(testbed):
    run = upwell.remote(lambda: subprocess.check_output("echo $WORD", shell=True, env={b"WORD": b"said"}))
    assert upwell.get(run.remote()) == b"said\n"
    assert upwell.get(upwell.remote(lambda: shutil.rmtree.avoids_symlink_attacks).remote())


@pytest.mark.parametrize("is_published", [False, True])
def test_folders_that_were_moved_or_removed_are_there_for_native_code(testbed, folder, is_published):
    def work():
        os.makedirs(folder / "stage" / "tables")
        sqlite3.connect(folder / "stage" / "tables" / "first").execute("create table rows (x)")
        os.rename(folder / "stage", folder / "done") if is_published else shutil.rmtree(folder / "stage")

    once(testbed, work, lambda: (folder / "done" / "later").touch() if is_published else None)
    assert {path.name for path in folder.rglob("*")} == (
        {"done", "tables", "first", "later"} if is_published else set()
    )


@pytest.mark.parametrize("journal", ["delete", "wal"])
@pytest.mark.parametrize("is_shared", [False, True])
def test_a_temporary_database_goes_on_from_where_it_was(testbed, folder, journal, is_shared):
    def insert(path):
        (database := sqlite3.connect(path, isolation_level=None)).execute("insert or ignore into rows values (2)")
        database.close()

    @upwell.remote
    def count():
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            database = sqlite3.connect(f"{scratch}/rows", isolation_level=None)
            database.execute(f"pragma journal_mode = {journal}")
            database.execute(f"create table {'if not exists' * is_shared} rows (x unique)")
            if is_shared:
                upwell.get(upwell.remote(insert).remote(f"{scratch}/rows"))
            else:
                database.execute("insert into rows values (2)")
            with upwell.unrecorded():
                (folder / "waiting").touch()
                until((folder / "killed").exists)
            return database.execute("select x from rows").fetchall()

    ref = count.remote()
    until((folder / "waiting").exists)
    testbed.kill_node_of("count")
    (folder / "killed").touch()
    assert upwell.get(ref) == [(2,)]


def test_a_package_can_be_imported_without_the_module_in_it_that_saves_files(testbed, folder):
    (folder / "safetensors").mkdir()
    (folder / "safetensors" / "__init__.py").touch()
    (folder / "safetensors" / "numpy.py").write_text("def save_file(text, filename): return text")

    @upwell.remote
    def save():
        sys.path.insert(0, str(folder))
        from safetensors.numpy import save_file

        return save_file("saved", folder / "model")

    assert upwell.get(save.remote()) == "saved"


def test_pipelines_and_the_commands_of_asyncio_are_run_once(testbed, folder):
    path, pipe = folder / "lines", subprocess.PIPE

    async def submit():
        command = f"cat >> {path}; date +%N; echo said >&2; exit 3"
        child = await asyncio.create_subprocess_shell(command, stdin=pipe, stdout=pipe, stderr=pipe)
        return *await child.communicate(b"c\n"), child.returncode

    def work():
        waited = subprocess.Popen(["echo", "a"], stdout=pipe)
        with path.open("w") as output:
            statuses = subprocess.Popen(["cat"], stdin=waited.stdout, stdout=output).wait(), waited.wait()
        forgotten = subprocess.Popen(["echo", "b"], stdout=pipe)
        return statuses, subprocess.check_output(["tee", "-a", path], stdin=forgotten.stdout), asyncio.run(submit())

    statuses, passed, (_, *rest) = once(testbed, work, lambda: append(path, "later\n"))
    assert (statuses, passed, rest) == ((0, 0), b"b\n", [b"said\n", 3])
    assert path.read_text().split() == ["a", "b", "c", "later"]


def test_what_a_pool_of_processes_has_changed_is_not_changed_again(testbed, folder):
    def work():
        with multiprocessing.get_context("fork").Pool(2) as pool:
            pool.map(os.remove, paths[:2])
            pool.apply(os.remove, paths[2:3])
            process = pool.apply(os.system, [f"echo once >> {folder}/lines"])
        with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            executor.submit(os.chdir, folder).result()  # That changes only its process, and so is done again.
            return process, executor.submit(os.remove, paths[3]).result(), executor.submit(os.getcwd).result()

    def make():
        for path in paths:
            path.touch()

    paths = [folder / name for name in "abcd"]
    make()
    assert once(testbed, work, make) == (0, None, str(folder))
    assert all(path.exists() for path in paths) and (folder / "lines").read_text() == "once\n"


SIMULATOR = """
import os, subprocess, sys, time
def simulate(folder, results, steps):
    with open(folder / "log", "a") as log:
        log.write(f"{time.time()}\\n")
    os.rename(folder / "scene", folder / "done")
    subprocess.run(f"echo once >> {folder}/log", shell=True)
    steps.value += 1
    results.put((time.time(), (folder / "done").read_text()))
    sys.exit(3)
"""


def test_a_process_that_had_ended_answers_again_and_changes_nothing_again(testbed, folder):
    def simulate_by(method):
        context = multiprocessing.get_context(method)
        results, steps = context.Queue(), context.Value("i")
        child = context.Process(target=__import__("simulator").simulate, args=(folder / method, results, steps))
        child.start()
        result = results.get(timeout=20)
        child.join()
        return result, steps.value, child.exitcode

    def work():
        sys.path.append(str(folder))
        return [simulate_by(method) for method in methods]

    (folder / "simulator.py").write_text(SIMULATOR)
    for method in (methods := ("fork", "spawn", "forkserver")):
        (folder / method).mkdir()
        (folder / method / "scene").write_text("first")
    assert [(result[1], *rest) for result, *rest in once(testbed, work)] == [("first", 1, 3)] * 3
    assert [(folder / method / "log").read_text().split()[1:] for method in methods] == [["once"]] * 3


def test_independent_processes_append_once_beside_what_tells_them_nothing(testbed, folder):
    def append(name, go, lock, results, _unused):
        go.wait()
        with lock, open(folder / name, "a") as file:
            file.write("once")
        results.put(name)

    def work():
        context = multiprocessing.get_context("fork")
        go = context.Event()
        shared = go, context.Lock(), context.Queue(), (context.Value("i"), context.Barrier(2))
        children = [context.Process(target=append, args=(name, *shared)) for name in "ab"]
        for child in children:
            child.start()
        go.set()
        for child in children:
            child.join()

    once(testbed, work)
    assert [(folder / name).read_text() for name in "ab"] == ["once"] * 2


@pytest.mark.parametrize("source", ["queue", "manager", "counter"])
def test_processes_that_share_out_a_queue_in_another_way_write_what_they_say(testbed, folder, source):
    def write_shard(number, jobs, turns, shares, counter):
        with upwell.unrecorded():
            is_replay = (folder / "is_replay").exists()
        turns[number ^ is_replay].wait()
        if source == "counter":
            counter.value = shares[number] = counter.value + 1
        else:
            shares[number] = jobs.get()
        (folder / f"shard{number}").write_text(str(shares[number]))
        turns[1].set()

    def work():
        context = multiprocessing.get_context("fork")
        with context.Manager() as manager:
            jobs = (manager if source == "manager" else context).Queue()
            shared = jobs, [context.Event(), context.Event()], context.Array("i", 2), context.Value("i")
            children = [context.Process(target=write_shard, args=(number, *shared)) for number in range(2)]
            for job, child in enumerate(children):
                child.start()
                jobs.put(job)
            shared[1][0].set()
            for child in children:
                child.join()
        with upwell.unrecorded():
            return [int((folder / f"shard{number}").read_text()) for number in range(2)] == shared[2][:]

    assert once(testbed, work, (folder / "is_replay").touch)


def test_requests_by_httpx_and_aiohttp_are_sent_once(testbed):
    async def by_coroutines():
        import aiohttp
        import httpx

        async with aiohttp.ClientSession() as session, httpx.AsyncClient() as client:

            async def post(body):
                async with session.post(url, json=body) as response:
                    return await response.json()

            return (
                *await asyncio.gather(post("c"), post("d")),
                await post("e"),
                (await client.post(url, json="f")).json(),
            )

    def work():
        import httpx

        with pytest.raises(httpx.ConnectError):
            httpx.get("http://127.0.0.1:1")
        with httpx.stream("POST", url, json="a") as response:
            streamed = json.loads(next(response.iter_lines()))
        return streamed, httpx.post(url, json="b").json(), *asyncio.run(by_coroutines())

    url, posts = serve()
    assert [posts[reply["number"]] for reply in once(testbed, work)] == sorted(posts) == list("abcdef")


@pytest.mark.parametrize("is_async", [False, True], ids=["plain", "async"])
def test_a_stream_by_httpx_goes_on_from_the_piece_that_the_last_call_read(testbed, is_async):
    class Feed(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            posts.append(self.path)
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + (b"%d\n" % len(posts) if self.path == "/new" else b"0\n"))
            with contextlib.suppress(OSError):
                self.wfile.write(b"end\n" if self.path == "/new" or goes_on.wait(60) else b"")

    class Plain:
        def open(self, path):
            import httpx

            self.client = httpx.Client()
            self.lines = self.client.send(self.client.build_request("POST", url + path), stream=True).iter_lines()

        def read(self):
            return next(self.lines, None)

    class Async:
        async def open(self, path):
            import httpx

            self.client = httpx.AsyncClient()
            response = await self.client.send(self.client.build_request("POST", url + path), stream=True)
            self.lines = response.aiter_lines()

        async def read(self):
            return await anext(self.lines, None)

    posts, goes_on, server = [], threading.Event(), http.server.ThreadingHTTPServer(("127.0.0.1", 0), Feed)
    url, cls = f"http://127.0.0.1:{server.server_port}", Async if is_async else Plain
    threading.Thread(target=server.serve_forever, daemon=True).start()
    reader = upwell.remote(cls).remote()
    for path, lines in ("/new", ["1", "end", None]), ("/same", ["0"]):
        upwell.get(reader.open.remote(path))
        assert [upwell.get(reader.read.remote()) for _ in lines] == lines
    testbed.kill_node_of(cls.__name__)
    goes_on.set()
    assert [upwell.get(reader.read.remote()) for _ in range(2)] == ["end", None]
    assert posts == ["/new", "/same", "/same"]
    assert not [warning for warning in testbed.warnings() if "is not what it was" in warning]


def test_a_request_by_aiohttp_is_sent_once_though_its_body_is_left_unread(testbed):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            posts.append(self.path)
            self.wfile.write(b"HTTP/1.1 201 Created\r\nContent-Length: 10\r\n\r\nhalf")
            self.rfile.read()

    async def post():
        import aiohttp

        async with aiohttp.ClientSession() as session, session.post(url) as response:
            return response.status, await response.content.readexactly(4)

    posts, server = [], http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    url = f"http://127.0.0.1:{server.server_port}"
    threading.Thread(target=server.serve_forever, daemon=True).start()
    assert (once(testbed, lambda: asyncio.run(post())), posts) == ((201, b"half"), ["/"])


def test_mujoco_is_given_the_model_that_it_read(testbed, folder):
    def work():
        import mujoco

        return mujoco.MjModel.from_xml_path(str(folder / "robot.xml")).nbody

    (folder / "arm.xml").write_text("<mujoco><worldbody><body/></worldbody></mujoco>")
    (folder / "robot.xml").write_text('<mujoco><include file="arm.xml"/></mujoco>')
    assert once(testbed, work, lambda: (folder / "robot.xml").write_text("<mujoco/>")) == 2


def test_a_package_is_given_the_source_file_that_it_kept_as_data(testbed, folder):
    def work():
        scope = {"path": folder / "func_code.py"}
        exec(compile("text = open(path).read()", "/lib/site-packages/cache.py", "exec"), scope)
        return scope["text"]

    (folder / "func_code.py").write_text("old")
    assert once(testbed, work, lambda: (folder / "func_code.py").write_text("new")) == "old"


def test_an_async_actor_posts_by_httpx_once(testbed):
    @upwell.remote
    class Gateway:
        def __init__(self):
            import httpx

            self.client, self.numbers = httpx.AsyncClient(), []

        async def ask(self, prompt):
            async with self.client.stream("POST", url, json=f"{prompt} as a stream") as response:
                self.numbers.append(json.loads(await response.aread())["number"])
            self.numbers.append((await self.client.post(url, json=prompt)).json()["number"])

        async def read(self):
            return self.numbers

    url, posts = serve()
    gateway = Gateway.remote()
    for kill in testbed.kill_node_of, testbed.kill_worker_of:
        upwell.get([gateway.ask.remote(len(posts) + number) for number in range(10)])
        numbers = upwell.get(gateway.read.remote())
        kill("Gateway")
        assert upwell.get(gateway.read.remote()) == numbers
    assert sorted(numbers) == list(range(len(posts))) == list(range(40))


def test_an_async_actor_keeps_its_aiohttp_session_and_posts_once(testbed):
    @upwell.remote
    class Gateway:
        def __init__(self):
            import aiohttp

            self.session, self.numbers = aiohttp.ClientSession(), []

        async def ask(self, prompt):
            async with self.session.post(url, json=prompt) as response:
                self.numbers.append((await response.json())["number"])

        async def read(self):
            return self.numbers

    url, posts = serve()
    gateway = Gateway.remote()
    for kill in testbed.kill_node_of, testbed.kill_worker_of:
        upwell.get([gateway.ask.remote(len(posts) + number) for number in range(10)])
        numbers = upwell.get(gateway.read.remote())
        kill("Gateway")
        assert upwell.get(gateway.read.remote()) == numbers
    assert sorted(numbers) == list(range(len(posts))) == list(range(20))


@pytest.mark.parametrize("answers_alike", [True, False])
def test_an_async_actors_open_stream_goes_on_only_if_it_is_given_the_same_answers(testbed, answers_alike):
    class Adder(socketserver.StreamRequestHandler):
        def handle(self):
            for total in itertools.accumulate(map(int, self.rfile), initial=starts.pop(0)):
                self.wfile.write(b"%d\n" % total)

    @upwell.remote
    class Client:
        async def connect(self, address):
            self.reader, self.writer = await asyncio.open_connection(*address)
            self.totals = [int(await self.reader.readline())]

        async def add(self, number):
            with contextlib.suppress(ConnectionResetError):
                self.writer.write(b"%d\n" % number)
                self.totals.append(int(await self.reader.readline()))
            return self.totals

    starts, server = [0, 0 if answers_alike else 7], socketserver.ThreadingTCPServer(("127.0.0.1", 0), Adder)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    client = Client.remote()
    upwell.get(client.connect.remote(server.server_address))
    for number in 1, 2:
        upwell.get(client.add.remote(number))
    testbed.kill_node_of("Client")
    assert upwell.get(client.add.remote(3)) == [0, 1, 3, 6][: 4 if answers_alike else 3]
    (warning,) = testbed.warnings()
    assert "a conversation" in warning and "is made again" in warning


def test_a_conversation_that_was_closed_is_not_sent_again(testbed):
    class Robot(socketserver.StreamRequestHandler):
        def handle(self):
            for line in self.rfile:
                orders.append(line)
                self.wfile.write(b"%d\n" % len(orders))

    def by_socket(order):
        with socket.create_connection(address) as connection, connection.makefile() as replies:
            connection.sendall(order)
            return int(replies.readline())

    async def by_stream(order):
        reader, writer = await asyncio.open_connection(*address)
        writer.write(order)
        reply = int(await reader.readline())
        writer.close()
        await writer.wait_closed()
        return reply

    def work():
        # The last is another order in the replay, and must not be given the first one's answer.
        replies = by_socket(b"a\n"), by_socket(b"b\n"), asyncio.run(by_stream(b"c\n"))
        with upwell.unrecorded(saves=False):
            noise = os.urandom(8).hex().encode()
        by_socket(noise + b"\n")
        return replies

    orders, server = [], socketserver.ThreadingTCPServer(("127.0.0.1", 0), Robot)
    address = server.server_address
    threading.Thread(target=server.serve_forever, daemon=True).start()
    assert once(testbed, work) == (1, 2, 3)
    assert len(orders) == len(set(orders)) == 5


@pytest.mark.parametrize("wants_answer", [False, True])
def test_a_datagram_is_not_sent_again_even_by_a_task_that_waited_for_an_answer(testbed, wants_answer):
    class Echo(socketserver.BaseRequestHandler):
        def handle(self):
            heard.append(self.request[0])
            self.request[1].sendto(self.request[0], self.client_address)

    def work():
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            counts = [sender.sendto(b"a", address), sender.connect(address), sender.send(b"bc")]
            return counts, wants_answer and sender.recv(9)

    heard, server = [], socketserver.UDPServer(("127.0.0.1", 0), Echo)
    address = server.server_address
    threading.Thread(target=server.serve_forever, daemon=True).start()
    assert once(testbed, work) == ([1, None, 2], wants_answer and b"a")
    with socket.socket(type=socket.SOCK_DGRAM) as last:
        last.sendto(b"end", address), last.recv(9)
    assert heard == [b"a", b"bc", b"end"]


def test_a_replay_enters_a_folder_that_it_has_removed_since(testbed, folder):
    def work():
        before = os.getcwd()
        os.chdir(folder / "job")
        order = pathlib.Path("order").read_text()
        os.chdir(before)
        shutil.rmtree(folder / "job")
        return order

    (folder / "job").mkdir()
    (folder / "job" / "order").write_text("first")
    assert once(testbed, work) == "first"
    assert not (folder / "job").exists()


def test_a_folder_that_a_replay_has_put_back_goes_though_a_command_had_removed_it(testbed, folder):
    def work():
        before = os.getcwd()
        os.chdir(folder / "job" / "case")
        os.chdir(before)
        return subprocess.call(["rm", "-r", folder / "job"])

    (folder / "job" / "case").mkdir(parents=True)
    assert once(testbed, work) == 0
    assert os.listdir(folder) == []


def test_a_replay_enters_the_folder_that_a_link_led_to_and_moves_along_with_it(testbed, folder):
    def publish(version):
        (folder / "draft").mkdir()
        os.chdir(folder / "draft")
        (folder / "draft").rename(folder / version)
        pathlib.Path("name").write_text(version)
        os.symlink(folder / version, folder / "link")
        os.replace(folder / "link", folder / "latest")
        os.chdir(folder / "latest")
        return os.path.basename(os.getcwd())

    assert once(testbed, lambda: [publish("v1"), publish("v2")]) == ["v1", "v2"]
    assert sorted(os.listdir(folder)) == ["latest", "v1", "v2"]


def test_a_replay_imports_what_its_step_wrote_and_misses_what_it_missed(testbed, folder):
    def work():
        loader, found = importlib.machinery.SourceFileLoader("gains", str(folder / "gains.py")), []
        with contextlib.suppress(FileNotFoundError):
            found.append(loader.get_code("gains").co_name)
        (folder / "gains.py").write_text("GAIN = 1")
        sys.path.append(str(folder))
        found.append(importlib.import_module("gains").GAIN)
        for gain in 20, 300:
            (folder / "gains.py").write_text(f"GAIN = {gain}")
            found.append(loader.load_module().GAIN)
        return found

    assert once(testbed, work) == [1, 20, 300]


def test_a_replay_imports_by_name_a_module_that_has_gone(testbed, folder):
    def work():
        sys.path.append(str(folder))
        return importlib.import_module("candidate").GAIN

    (folder / "candidate.py").write_text("GAIN = 3")
    assert once(testbed, work, (folder / "candidate.py").unlink) == 3


def test_what_an_import_reads_takes_the_place_of_nothing_that_its_step_reads(testbed, folder):
    def work():
        sys.path.append(str(folder))
        with upwell.unrecorded():
            if not (folder / "has_run").exists():  # As in a worker that has it from an earlier task.
                __import__("stamps")
                (folder / "has_run").touch()
        import stamps

        return stamps.stamp(), stamps.stamp()

    source = "import random, time\ndef stamp():\n    return time.time_ns(), random.random()\nbegan = stamp()"
    (folder / "stamps.py").write_text(source)
    once(testbed, work)


def test_a_replay_is_told_the_same_load_and_hardware_address(testbed):
    def work():
        import psutil

        with upwell.unrecorded():  # As an earlier task would have left them, on another machine each time.
            psutil.cpu_times_percent()
            uuid._node = os.getpid()
        time.sleep(0.2)
        return tuple(psutil.cpu_times_percent()), uuid.uuid1()

    once(testbed, work)


def test_an_array_is_appended_once_though_its_file_was_still_open(testbed, folder):
    def program(sink):
        with open(folder / "angles", "ab") as file:
            np.arange(3).tofile(file)
            np.save(file, np.arange(2))
            with upwell.unrecorded():
                (folder / "written").touch()
                while not (folder / "go").exists():
                    time.sleep(0.02)

    sink = Sink.remote()
    ref = interrupted.remote(sink, program)
    until((folder / "written").exists)
    testbed.kill_node_of("interrupted")
    (folder / "go").touch()
    sink.open.remote()
    upwell.get(ref)
    with open(folder / "angles", "rb") as file:
        assert (np.fromfile(file, int, 3).tolist(), np.load(file).tolist(), file.read()) == ([0, 1, 2], [0, 1], b"")


def test_a_replay_finds_work_unfinished_for_as_long_as_it_was(testbed):
    def polls_until(is_over):
        return next(count for count in itertools.count() if is_over())

    def has_result(get, late):
        with contextlib.suppress(late):
            return get(0.01) is None

    def work():
        def nap():  # A replay has nothing to wait for.
            upwell.get(upwell.remote(num_cpus=0)(lambda: time.sleep(0.2)).remote())

        event, counts = threading.Event(), []
        threading.Thread(target=lambda: (nap(), event.set())).start()
        counts.append(polls_until(lambda: event.wait(0.01)))
        (thread := threading.Thread(target=nap)).start()
        counts.append(polls_until(lambda: thread.join(0.01) or not thread.is_alive()))
        with concurrent.futures.ThreadPoolExecutor() as executor, multiprocessing.pool.ThreadPool(1) as pool:
            future = executor.submit(nap)
            counts.append(polls_until(lambda: has_result(future.result, concurrent.futures.TimeoutError)))
            result = pool.apply_async(nap)
            counts.append(polls_until(lambda: has_result(result.get, multiprocessing.TimeoutError)))
        return counts

    assert all(once(testbed, work))


def test_a_replay_keeps_a_handshake_by_events_that_are_used_again(testbed, folder):
    def work():
        ask, done, stop, served, seen = threading.Event(), threading.Event(), threading.Event(), [], []

        def serve():
            while not stop.is_set():
                if ask.wait(0.01):
                    ask.clear()
                    served.append(None)
                    done.set()

        threading.Thread(target=serve).start()
        for _ in range(4):
            upwell.get(upwell.remote(num_cpus=0)(lambda: None).remote())
            with upwell.unrecorded():
                time.sleep(0.2 * (folder / "is_slow").exists())
            ask.set()
            done.wait(30)
            done.clear()
            seen.append(len(served))
        stop.set()
        return seen

    assert once(testbed, work, (folder / "is_slow").touch) == [1, 2, 3, 4]


def test_a_tasks_threads_take_locks_and_fill_queues_in_the_same_order_again(testbed):
    def work():
        lock, batch, queues = threading.Lock(), [], [queue.SimpleQueue(), queue.LifoQueue()]

        def fetch(number):
            upwell.get(upwell.remote(num_cpus=0)(lambda: time.sleep(0.1 * (4 - number))).remote())
            queues[0].put(number)
            queues[1].put(number)
            with lock:
                batch.append(number)

        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            executor.map(fetch, range(4))
            taken = [each.get() for each in reversed(queues) for _ in range(4)]
        return batch, taken

    once(testbed, work)


@pytest.mark.skipif(sys.version_info >= (3, 14), reason="Python itself leaves half of them held")
def test_an_interrupt_leaves_no_lock_held(testbed):
    @upwell.remote(max_calls=1)
    def count_leaks():
        threading.Thread().start()
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        locks = [threading.Lock() for _ in range(100)]
        for lock in locks:
            with contextlib.suppress(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, 0.001)
                while True:
                    with lock:
                        len(locks)
        return sum(lock.locked() for lock in locks)

    assert upwell.get(count_leaks.remote()) == 0


def test_a_replay_in_a_cold_worker_is_not_told_of_what_a_warm_one_had_set_up(testbed, folder):
    def work():
        is_loaded, model = threading.Event(), []
        loader = threading.Thread(target=lambda: (model.append("thread"), time.sleep(0.5)))
        with upwell.unrecorded():
            if not (folder / "is_cold").exists():
                loader.start()
                model.append("event")
                vars(is_loaded)["_flag"] = True  # As an earlier task would have left it.
        if not loader.is_alive():
            loader.run()
        if not is_loaded.is_set():
            model.append("event")
        return sorted(model)

    assert once(testbed, work, (folder / "is_cold").touch) == ["event", "thread"]


def test_a_replays_thread_polls_for_longer_if_its_event_waits_for_that(testbed, folder):
    def work():
        stop, jobs, done = threading.Event(), [], []

        def serve():
            while not stop.is_set():
                done.extend([jobs.pop()] if jobs else [])
                time.sleep(0.01)

        threading.Thread(target=serve).start()
        with upwell.unrecorded():
            time.sleep(1 * (folder / "is_slow").exists())
        jobs.append("job")
        while not done:
            time.sleep(0.01)
        stop.set()
        time.sleep(0.1)
        return done

    assert once(testbed, work, (folder / "is_slow").touch) == ["job"]


def test_what_is_kept_under_a_threads_name_serves_one_piece_of_work_at_a_time(testbed, folder):
    def work():
        buffers, prepared = collections.defaultdict(list), {}

        def fill(number):
            with upwell.unrecorded():
                is_replay = (folder / "is_replay").exists()
            (buffer := buffers[threading.current_thread().name]).append(number)
            time.sleep(0.1 if is_replay else 0.3 * (number == 0))
            return buffer.pop(0), len(buffer)

        def prepare():
            prepared[threading.current_thread().name] = threading.get_ident()

        def is_own(number):
            fill(number)
            return prepared.get(threading.current_thread().name) == threading.get_ident()

        with multiprocessing.pool.ThreadPool(2) as pool, multiprocessing.pool.ThreadPool(2, prepare) as other:
            return pool.map(fill, range(4), 1), other.map(is_own, range(4), 1)

    assert once(testbed, work, (folder / "is_replay").touch) == ([(number, 0) for number in range(4)], [True] * 4)


def test_a_command_is_given_a_folder_that_is_named_after_an_earlier_pid(testbed, folder):
    @upwell.remote
    class Builder:
        def __init__(self):
            self.folder = folder / "proc" / str(os.getpid())
            self.folder.mkdir(parents=True)

        def build(self):
            return subprocess.run(["touch", self.folder / "built"]).returncode

    builder = Builder.remote()
    assert upwell.get(builder.build.remote()) == 0
    upwell.kill(builder, no_restart=False)
    assert upwell.get(builder.build.remote()) == 0


def test_a_replay_runs_the_code_that_a_file_had_then(testbed, folder):
    def load(scale):
        (path := folder / "reward.py").write_text(f"SCALE = {scale}")
        spec = importlib.util.spec_from_file_location("reward", path)
        spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
        return module.SCALE, runpy.run_path(str(path))["SCALE"]

    assert once(testbed, lambda: [load(1), load(20)]) == [(1, 1), (20, 20)]


def test_the_small_files_that_a_task_reads_go_to_the_store_once_they_are_many(testbed, folder):
    @upwell.remote
    def is_next_on_tape(count):
        from upwell._worker.replay import outside

        for _ in range(count):
            (folder / "small").read_bytes()
        return isinstance(outside.keep(bytes(30_000)), bytes)

    (folder / "small").write_bytes(os.urandom(30_000))
    assert upwell.get([is_next_on_tape.remote(count) for count in (600, 1)]) == [False, True]


def test_a_task_that_can_have_no_savepoint_keeps_only_so_much_of_a_file_that_it_streams(testbed, folder):
    @upwell.remote(max_calls=1)
    def count_kept_megabytes(sink):
        from upwell._worker.replay import outside

        sizes, keep = [], outside.keep
        outside.keep = lambda content, **options: sizes.append(len(content)) or keep(content, **options)
        threading.Thread(target=time.sleep, args=(60,), daemon=True).start()
        with (folder / "huge").open("rb") as file:
            while file.read(32 << 20):
                upwell.get(sink.add.remote(None))
        return sum(sizes) >> 20

    with (folder / "huge").open("wb") as file:
        file.truncate(400 << 20)
    assert upwell.get(count_kept_megabytes.remote(Sink.remote())) <= 256 + 32


def test_a_draw_that_decided_a_change_after_the_last_call_is_drawn_again(testbed, folder):
    @upwell.remote
    def draw(sink):
        upwell.get(sink.add.remote(random.random()))
        (folder / "drawn").write_text(number := str(random.random()))
        with upwell.unrecorded():
            (folder / "waiting").touch()
            until((folder / "killed").exists)
        return number

    ref = draw.remote(Sink.remote())
    until((folder / "waiting").exists)
    testbed.kill_node_of("draw")
    (folder / "killed").touch()
    assert upwell.get(ref) == (folder / "drawn").read_text()


def test_a_replay_is_told_the_same_of_an_open_file_and_of_its_locks(testbed, folder):
    def work():
        descriptors = [os.open(folder / "lock", os.O_RDWR | os.O_CREAT) for _ in range(2)]
        fcntl.flock(descriptors[0], fcntl.LOCK_EX)
        with pytest.raises(BlockingIOError):
            fcntl.flock(descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)
        status = os.fstat(descriptors[0])
        for descriptor in descriptors:
            os.close(descriptor)
        return status.st_nlink, os.path.samestat(status, os.stat(folder / "lock"))

    assert once(testbed, work) == (1, True)


def test_an_actor_that_only_appends_is_not_checkpointed_with_each_reply(testbed, folder):
    @upwell.remote(checkpoint="pickle")
    class Tracer:
        def __init__(self):
            self.saves = 0

        def __upwell_save__(self):
            self.saves += 1
            return self.saves

        def __upwell_restore__(self, saves):
            self.saves = saves

        def trace(self):
            with open(folder / "trace", "a") as file:
                file.write("x")
            return self.saves

    tracer, calls = Tracer.remote(), 60
    assert max(upwell.get(tracer.trace.remote()) for _ in range(calls)) < calls / 2
    assert (folder / "trace").read_text() == "x" * calls


def read_natively(descriptor, size_bytes, offset):
    count = os.preadv(descriptor, [data := bytearray(size_bytes)], offset)
    return data[:count]


@pytest.mark.parametrize("is_native", [False, True])
def test_a_replay_has_what_was_read_by_the_number_of_a_long_log_and_appends_nothing(testbed, folder, is_native):
    (folder / "log").write_bytes(bytes(1 << 20) + b"first")

    def work():
        with open(folder / "log", "a+b") as file:
            seen = (read_natively if is_native else os.pread)(file.fileno(), 99, 1 << 20)
            file.write(b" own")
        return seen

    def overwrite():
        with open(folder / "log", "r+b") as file:
            os.pwrite(file.fileno(), b"later", 1 << 20)

    assert once(testbed, work, overwrite) == b"first"
    assert (folder / "log").read_bytes()[1 << 20 :] == b"later own"


def test_httpx_begins_to_send_a_long_body_before_it_has_ended(testbed):
    @upwell.remote
    def upload():
        import httpx

        def body():
            while len(sizes) < 100:
                sizes.append(1 << 20)
                yield bytes(sizes[-1])

        sizes = []
        with pytest.raises(httpx.ConnectError):
            httpx.post("http://127.0.0.1:1", content=body())
        return len(sizes)

    assert upwell.get(upload.remote()) < 100


@pytest.mark.parametrize("sender", ["client", "async client", "async actor"])
def test_a_long_body_is_sent_by_httpx_once(testbed, sender):
    def pieces():
        yield from [b" " * (1 << 20)] * 70
        yield b"%9d" % random.randrange(1 << 20)

    async def post():
        import httpx

        async def body():
            for piece in pieces():
                yield piece

        async with httpx.AsyncClient() as client:
            return (await client.post(url, content=body(), headers=headers)).json()

    def work():
        import httpx

        return httpx.post(url, content=pieces(), headers=headers).json() if sender == "client" else asyncio.run(post())

    @upwell.remote
    class Uploader:
        async def upload(self):
            self.reply = await post()

        async def read(self):
            return self.reply

    (url, posts), headers = serve(), {"Content-Length": str((70 << 20) + 9)}
    if sender == "async actor":
        uploader = Uploader.remote()
        upwell.get(uploader.upload.remote())
        testbed.kill_node_of("Uploader")
    assert (upwell.get(uploader.read.remote()) if sender == "async actor" else once(testbed, work)) == {"number": 0}
    assert len(posts) == 1


@pytest.mark.parametrize("count", [3, 70])
def test_httpx_has_its_time_limit_for_each_piece_of_a_body(testbed, count):
    @upwell.remote
    def upload():
        import httpcore
        import httpx

        class Connection(httpcore.AsyncMockStream):
            async def write(self, buffer, timeout=None):
                sizes.append(len(buffer))

        class Network(httpcore.AsyncNetworkBackend):
            async def connect_tcp(self, *args, **options):
                return Connection([b"HTTP/1.1 204 No Content\r\n\r\n"])

        async def body():
            for _ in range(count):
                yield bytes(1 << 20)

        async def post():
            (transport := httpx.AsyncHTTPTransport())._pool._network_backend = Network()
            async with httpx.AsyncClient(transport=transport) as client:
                await client.post("http://127.0.0.1:1", content=body(), headers={"Content-Length": str(count << 20)})

        sizes = []
        asyncio.run(post())
        return [size for size in sizes[1:] if size]

    assert upwell.get(upload.remote()) == [1 << 20] * count


def test_a_piece_that_has_changed_a_file_and_then_failed_is_not_run_again(testbed, folder):
    def work():
        command = f"echo once >> {folder}/lines; exit 3"
        with multiprocessing.get_context("fork").Pool(1) as pool, pytest.raises(subprocess.SubprocessError) as caught:
            pool.apply(subprocess.check_call, [["sh", "-c", command]])
        with concurrent.futures.ProcessPoolExecutor(1) as executor:
            error = executor.submit(subprocess.check_call, ["sh", "-c", command]).exception()
        return caught.value.returncode, error.returncode

    assert once(testbed, work) == (3, 3)
    assert (folder / "lines").read_text() == "once\nonce\n"


@pytest.mark.parametrize(("source", "status"), [("exec yes", -13), ("echo y; exit 3", 3)])
def test_a_pipeline_is_run_once_though_its_source_has_failed_unseen(testbed, folder, source, status):
    def program(sink):
        first = subprocess.Popen(source, shell=True, stdout=subprocess.PIPE)
        last = subprocess.Popen(f"head -1 >> {folder}/lines", shell=True, stdin=first.stdout)
        first.stdout.close()
        sink.add.remote(last.wait())
        while not upwell.get(sink.has_opened.remote()):
            time.sleep(0.05)
        return first.wait()

    assert run_through_a_death(testbed, 1, program) == (status, [0])
    assert (folder / "lines").read_text() == "y\n"


@pytest.mark.parametrize("is_async", [False, True], ids=["threads", "coroutines"])
def test_overlapping_calls_add_to_a_map_once_and_see_what_others_wrote(testbed, tmp_path, is_async):
    @upwell.remote
    def post(number):
        np.memmap(tmp_path / "bins", np.int64, "r+")[1000 + number] = number

    class Threads:
        def __init__(self):
            self.bins, self.lock = np.memmap(tmp_path / "bins", np.int64, "w+", shape=2000), threading.Lock()

        def add(self, number):
            self.count(0)
            upwell.get(post.remote(number))
            return self.count(1), int(self.bins[1000 + number])

        def count(self, place):
            with self.lock:
                self.bins[place] += 1
                return int(self.bins[place])

    class Coroutines(Threads):
        async def add(self, number):
            self.count(0)
            await post.remote(number)
            return self.count(1), int(self.bins[1000 + number])

    cls = Coroutines if is_async else Threads
    histogram = upwell.remote(max_concurrency=3, num_cpus=0)(cls).remote()
    replies = [histogram.add.remote(number) for number in range(120)]
    upwell.get(replies[30])
    testbed.kill_node_of(cls.__name__)
    upwell.get(replies[70], timeout=50)
    upwell.kill(histogram, no_restart=False)
    counts, numbers = zip(*upwell.get(replies, timeout=50), strict=True)
    assert (sorted(counts), list(numbers)) == (list(range(1, 121)), list(range(120)))
    assert np.fromfile(tmp_path / "bins", np.int64)[:2].tolist() == [120, 120]
