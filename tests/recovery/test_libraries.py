"""What a library keeps out of its objects' pickles comes back too, or the actor's user is told."""

import importlib
import sqlite3
import sys
import time

import numpy as np
import pytest

import upwell
from recovery.twins import as_a_script, assert_checkpointed_exactly, assert_same_as_twin, replies_of, warnings  # noqa: F401

pytestmark = pytest.mark.usefixtures("as_a_script")


class TunesPyTorch:
    def __init__(self):
        import torch

        torch.set_float32_matmul_precision("high")
        torch.use_deterministic_algorithms(True, warn_only=True)
        torch.backends.cuda.enable_flash_sdp(False)
        torch.autograd.set_detect_anomaly(True)
        torch.set_default_device("meta")

    def step(self):
        import torch

        return (
            torch.get_float32_matmul_precision(),
            torch.get_deterministic_debug_mode(),
            torch.backends.cuda.flash_sdp_enabled(),
            torch.is_anomaly_enabled(),
            str(torch.zeros(1).device),
        )


class Plots:
    def __init__(self):
        import matplotlib.pyplot as plt

        plt.switch_backend("agg")
        plt.rcParams["font.size"] = 17
        plt.figure(7), plt.figure("loss"), plt.figure(7)

    def step(self):
        import matplotlib.pyplot as plt

        (line,) = plt.plot([1, 2])
        return len(plt.gca().lines), line.get_color(), plt.gcf().number, plt.get_figlabels(), plt.rcParams["font.size"]


class Labels:
    def __init__(self, shares_memory):
        import random

        import pandas
        import torch

        table, numbers = pandas.DataFrame({"x": [1.0]}), np.zeros(2)
        self.views = [numbers, numbers[1:]] if shares_memory else []
        self.things = [table, table.x, table.index, random.Random(0), np.ma.array([1.0]), np.eye(2).view(np.recarray)]
        self.things += [torch.ones(1), torch.ones(1).to_sparse(), torch.nn.Parameter(torch.ones(1))]
        for thing in self.things:
            thing.source, thing._uses = "lab", 0

    def step(self):
        for thing in self.things:
            thing._uses += 1
        return [(thing.source, thing._uses) for thing in self.things]


@pytest.mark.parametrize("cls", [TunesPyTorch, Plots])
def test_a_librarys_settings_and_open_figures_come_back(cls):
    assert_checkpointed_exactly(cls)


@pytest.mark.parametrize("shares_memory", [False, True])
def test_attributes_that_were_added_to_a_librarys_objects_come_back(shares_memory):
    assert_checkpointed_exactly(Labels, shares_memory)


@upwell.remote
class Stamps:
    def __init__(self, ballast_bytes):
        self.ballast, self.times = bytes(ballast_bytes), []

    def stamp(self):
        self.times.append(np.datetime64("now"))

    def read(self):
        return self.times


@pytest.mark.parametrize("ballast_bytes", [0, 1_000_000])
def test_a_time_that_numpy_read_in_c_is_kept(ballast_bytes):
    stamps = Stamps.remote(ballast_bytes)
    upwell.get(stamps.stamp.remote())
    latest = np.datetime64("now")
    while np.datetime64("now") == latest:
        time.sleep(0.05)
    upwell.kill(stamps, no_restart=False)
    assert upwell.get(stamps.read.remote())[0] <= latest
    assert warnings() == []


TRACKER = """
_runs, _cache = {}, {}

def log(name):
    _runs[name] = _runs.get(name, 0) + 1
    return _runs[name]

def square(number):
    return _cache.setdefault(number, number * number)
"""


@pytest.fixture
def tracker(tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "tracker.py").write_text(TRACKER)
    monkeypatch.syspath_prepend(folder)
    yield importlib.import_module("tracker")
    del sys.modules["tracker"]


def test_an_actor_that_changes_an_installed_librarys_globals_is_replayed_and_says_so(tracker):
    class Squares:
        def step(self):
            return tracker.square(3)

    class Logs:
        def __init__(self):
            import tracker

            tracker.log("loss")

        def step(self):
            return sys.modules["tracker"].log("loss")

    assert_checkpointed_exactly(Squares)
    assert replies_of(Logs, is_killed=True) == [2, 3, 4]
    (warning,) = warnings()
    assert "tracker._runs has changed" in warning


class Study:
    def __init__(self, path):
        self.database = sqlite3.connect(path, detect_types=sqlite3.PARSE_COLNAMES)
        self.database.row_factory = sqlite3.Row
        self.database.create_function("twice", 1, lambda number: 2 * number)
        sqlite3.register_converter("shouted", bytes.upper)
        self.database.executescript("pragma foreign_keys = on; drop table if exists trials; create table trials (n)")
        self.cursor = self.database.cursor()

    def step(self):
        query = """select twice(count(*)) n, 'a' "x [shouted]", last_insert_rowid(), changes() from trials"""
        before = dict(self.database.execute(query).fetchone()), self.cursor.lastrowid, self.database.total_changes
        with self.database:
            self.cursor.execute("insert into trials values (1), (2)")
        return before, self.cursor.lastrowid, self.database.execute("pragma foreign_keys").fetchone()[0]


@pytest.mark.parametrize("checkpoint", ["auto", "every_call", "pickle_every_call"])
@pytest.mark.parametrize("is_in_memory", [False, True])
def test_a_connection_to_sqlite_that_is_at_rest_comes_back(tmp_path, is_in_memory, checkpoint):
    path = ":memory:" if is_in_memory else tmp_path / "study.db"
    assert replies_of(Study, path, is_killed=True, checkpoint=checkpoint) == replies_of(Study, path, is_killed=False)
    assert warnings() == [] or (is_in_memory and sys.version_info < (3, 11))


class NeverCommits:
    def __init__(self):
        self.database = sqlite3.connect(":memory:")
        self.database.execute("create table rows (at default (julianday('now')), drawn default (random()))")

    def step(self):
        self.database.execute("insert into rows default values")
        return self.database.execute("select * from rows").fetchall()


def test_a_replay_gets_the_same_times_and_draws_from_sqlite():
    first, _, last = replies_of(NeverCommits, is_killed=True)
    assert last[:1] == first and len(set(last)) == 3
    assert abs((first[0][0] - 2440587.5) * 86400 - time.time()) < 3600
    (warning,) = warnings()
    assert ("is in a transaction" if sys.version_info >= (3, 11) else "from Python 3.11") in warning


class HalfRead:
    def __init__(self):
        self.rows = sqlite3.connect(":memory:").execute("values (1), (2), (3), (4)")

    def step(self):
        return self.rows.fetchone()


def test_a_cursor_with_rows_to_give_is_replayed():
    assert_same_as_twin(HalfRead)
    assert "rows still to give" in warnings()[0]


@pytest.mark.parametrize("is_saveable", [False, True])
def test_an_actor_whose_replay_differs_is_told_to_be_so_after_every_call(is_saveable):
    class Fickle:
        def __init__(self):
            self.numbers = None if is_saveable else (number for number in range(9))

        def step(self):
            with upwell.unrecorded(saves=False):
                return time.time_ns()

    with pytest.raises(upwell.exceptions.ActorDiedError, match="its reply was different") as raised:
        replies_of(Fickle, is_killed=True, checkpoint="auto")
    assert "every_call" in str(raised.value)
