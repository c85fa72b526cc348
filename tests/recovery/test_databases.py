"""What a step has done to a SQLite file is not done again by its replay, which is given the same rows."""

import ast
import contextlib
import ctypes
import multiprocessing
import os
import sqlite3
import subprocess
import sys
import threading
import time
import types

import pytest

import upwell
from support import until

from .test_inputs import run_through_a_death
from .test_outside import once

PIECE = """
import functools, sqlite3
connect = functools.cache(lambda path: sqlite3.connect(path, isolation_level=None))
def put(path, number):
    connect(path).execute("insert into t values (?)", [number])
"""
READER = """
import os, sqlite3, sys
os.utime(sys.argv[1])
database = sqlite3.connect(sys.argv[1])
print(database.execute("select n from t").fetchall())
database.close()
"""


def query(path, text):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        return database.execute(text).fetchall()


def wait_for_the_kill(sink):
    while not upwell.get(sink.has_opened.remote()):
        time.sleep(0.05)


@pytest.mark.parametrize("journal", ["delete", "wal"])
def test_a_replay_reads_what_it_read_and_undoes_no_later_work(testbed, folder, journal):
    class Shouting(sqlite3.Cursor):
        def execute(self, text):
            return super().execute(text.upper())

    def work():
        with contextlib.closing(sqlite3.connect(path)) as database:
            database.row_factory = sqlite3.Row
            database.executescript(
                f"pragma journal_mode = {journal}; drop table if exists t; create table t (n unique)"
            )
            with database:
                count = database.executemany("insert into t values (?)", ([n] for n in range(3))).rowcount
            with pytest.raises(sqlite3.IntegrityError), database:
                database.execute("insert into t values (7)")
                database.execute("insert into t values (:n)", {"n": 0})
            last = database.cursor(Shouting).execute("insert into t values (3)").lastrowid
            database.commit()
            return count, last, [row["n"] for row in database.execute("select n from t")], database.total_changes

    path = folder / "rows.db"
    assert once(testbed, work, lambda: query(path, "insert into t values (9)")) == (3, 4, [0, 1, 2, 3], 5)
    assert query(path, "select n from t") == [(0,), (1,), (2,), (3,), (9,)]


def test_a_connection_goes_on_with_its_transaction_its_settings_and_its_rows(testbed, folder):
    def program(sink):
        database = sqlite3.connect(path)
        database.executescript("pragma foreign_keys = on; create table t (n); create temp table seen (n)")
        with database:
            database.execute("insert into seen values (1)")
            database.execute("insert into t values (1)")
        numbers = "with recursive s (n) as (select 1 union all select n + 1 from s) select n from s limit 300000"
        rows = database.execute(numbers)
        first = rows.fetchmany(2)
        database.execute("insert into t values (2)")
        sink.add.remote(database.in_transaction)
        wait_for_the_kill(sink)
        database.execute("insert into t select last_insert_rowid() + n from seen")
        database.commit()
        return sum(n for (n,) in [*first, *rows]), database.execute("pragma foreign_keys").fetchone()

    path = folder / "rows.db"
    assert run_through_a_death(testbed, 1, program) == ((sum(range(300_001)), (1,)), [True])
    assert query(path, "select n from t") == [(1,), (2,), (3,)]


def test_a_database_that_was_published_is_not_begun_again_under_its_first_name(testbed, folder):
    def work():
        with contextlib.closing(sqlite3.connect(":memory:")) as source:
            source.execute("create table t as select 1 n")
            with contextlib.closing(sqlite3.connect(folder / "draft")) as draft:
                source.backup(draft)
        os.rename(folder / "draft", folder / "final")
        return query(folder / "final", "select n from t")

    assert once(testbed, work, lambda: query(folder / "final", "insert into t values (2)")) == [(1,)]
    assert os.listdir(folder) == ["final"] and query(folder / "final", "select n from t") == [(1,), (2,)]


def test_a_call_that_was_cut_short_inserts_once(testbed, folder):
    @upwell.remote
    class Study:
        def __init__(self):
            self.database = sqlite3.connect(folder / "rows.db")
            self.database.execute("create table t (n)")

        def tell(self, number):
            with self.database:
                self.database.execute("insert into t values (?)", [number])
            with upwell.unrecorded():
                (folder / f"told{number}").touch()
                until(lambda: number < 1 or (folder / "killed").exists())

    study = Study.remote()
    refs = [study.tell.remote(number) for number in range(3)]
    until((folder / "told1").exists)
    testbed.kill_node_of("Study")
    (folder / "killed").touch()
    upwell.get(refs)
    assert query(folder / "rows.db", "select n from t") == [(0,), (1,), (2,)]


@pytest.mark.parametrize("is_committed", [False, True])
def test_a_death_in_the_act_of_committing_inserts_once(testbed, folder, is_committed):
    @upwell.remote
    def insert():
        from upwell._worker.effects.sqlite.statements import Session

        def dying(self, connection, statement, real=Session._execute):
            is_last = statement.method == "commit" and not (folder / "pid").is_symlink()
            outcome = None if is_last and not is_committed else real(self, connection, statement)
            if is_last:
                os.symlink(str(os.getpid()), folder / "pid")
                time.sleep(60)
            return outcome

        Session._execute = dying
        with sqlite3.connect(folder / "rows.db") as database:
            return database.execute("insert into t values (1)").lastrowid

    query(folder / "rows.db", "create table t (n)")
    ref = insert.remote()
    until((folder / "pid").is_symlink)
    testbed.kill_node_of("insert")
    assert upwell.get(ref) == 1 and query(folder / "rows.db", "select n from t") == [(1,)]
    assert testbed.warnings() == []


def test_an_actor_with_threads_inserts_once(testbed, folder):
    @upwell.remote(max_concurrency=4)
    class Study:
        def __init__(self):
            self.database, self.lock = sqlite3.connect(folder / "rows.db", check_same_thread=False), threading.Lock()
            self.database.execute("create table t (n)")

        def tell(self, number):
            with self.lock, self.database:
                return self.database.execute("insert into t values (?)", [number]).lastrowid

    study, rows = Study.remote(), []
    for kill in testbed.kill_node_of, testbed.kill_worker_of, len:
        rows += upwell.get([study.tell.remote(len(rows) + number) for number in range(20)])
        kill("Study")
    assert sorted(rows) == list(range(1, 61))
    assert query(folder / "rows.db", "select n from t order by n") == [(number,) for number in range(60)]


@pytest.mark.parametrize("level", ["", None])
def test_each_row_is_run_before_the_next_is_drawn(testbed, folder, level):
    def fill(path):
        def reusing():
            buffer = bytearray(1)
            for buffer[0] in range(3):
                yield (buffer,)

        database = sqlite3.connect(path, isolation_level=level)
        database.execute("create table t (n unique)")
        insert, find = "insert into t values (?)", "select 1 from t where n = ?"
        counts = [database.executemany(insert, reusing()).rowcount]
        with pytest.raises(ValueError, match="invalid literal"):
            database.executemany(insert, ([int(digit)] for digit in "12x"))
        new = ([n] for n in (2, 3, 3, 4) if not database.execute(find, [n]).fetchone())
        counts.append(database.executemany(insert, new).rowcount)
        with pytest.raises(sqlite3.IntegrityError):
            database.executemany(insert, rest := iter([[5], [5], [6]]))
        counts.append(database.executemany(insert, rest).rowcount)
        return database, (counts, database.total_changes)

    def program(sink):
        database, counts = fill(folder / "rows.db")

        def slow():
            yield from [[7], [8]]
            sink.add.remote(counts)
            wait_for_the_kill(sink)
            yield [9]

        database.executemany("insert into t values (?)", slow())
        database.commit()
        return counts

    plain, counts = fill(":memory:")
    assert run_through_a_death(testbed, 1, program) == (counts, [counts])
    assert query(folder / "rows.db", "select * from t") == [*plain.execute("select * from t"), (7,), (8,), (9,)]


def test_a_query_gives_the_rows_before_the_one_that_fails(testbed, folder):
    def work(path=folder / "rows.db"):
        database, rows = sqlite3.connect(path), []
        with pytest.raises(sqlite3.OperationalError, match="malformed"):
            rows.extend(database.execute("select json(column1) from (values ('1'), ('2'), ('3'), ('{'))"))
        return rows

    assert once(testbed, work) == work(":memory:") != []


@pytest.mark.parametrize("by", ["pool", "command"])
def test_a_connection_keeps_its_locks_when_its_file_is_saved(testbed, folder, by):
    @upwell.remote
    def by_pool():
        namespace = {"__name__": "piece"}
        exec(PIECE, namespace)
        sys.modules["piece"] = types.SimpleNamespace(put=namespace["put"])
        with multiprocessing.get_context("fork").Pool(1) as pool:
            for number in range(3):
                pool.apply(namespace["put"], (path, number))
                rows = query(path, "select n from t")
        return rows

    @upwell.remote
    def by_command():
        database = sqlite3.connect(path, isolation_level=None)
        for number in range(3):
            database.execute("insert into t values (?)", [number])
            done = subprocess.run([sys.executable, "-c", READER, path], capture_output=True, check=True)
        return ast.literal_eval(done.stdout.decode())

    path = str(folder / "rows.db")
    query(path, "pragma journal_mode = wal")
    query(path, "create table t (n)")
    assert upwell.get((by_pool if by == "pool" else by_command).remote()) == [(0,), (1,), (2,)]


def test_a_child_with_a_wal_open_leaves_a_task_its_first_output_snapshot(testbed, folder):
    @upwell.remote
    def work():
        holder = (
            "import sqlite3, sys; (it := sqlite3.connect(sys.argv[1])).execute('select n from t'); print(); input()"
        )
        with subprocess.Popen(
            [sys.executable, "-uc", holder, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as child:
            child.stdout.readline()
            if not (fork := os.fork()):  # No delta follows that.
                os._exit(0)
            os.waitpid(fork, 0)
            ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(4), 4)
            is_echoed = upwell.get(upwell.remote(lambda it: it).remote(key.raw)) == key.raw
            child.communicate(b"\n")
        return is_echoed

    path = str(folder / "rows.db")
    query(path, "pragma journal_mode = wal")
    query(path, "create table t (n)")
    assert upwell.get(work.remote())
    assert not testbed.warnings()
