"""A checkpoint holds all that an actor's behaviour depends on, in its instance or not."""

import array
import collections
import contextvars
import csv
import dataclasses
import decimal
import enum
import functools
import importlib
import itertools
import logging
import mmap
import os
import queue
import random
import struct
import sys
import tempfile
import textwrap
import threading
import weakref

import numpy as np
import pytest

import upwell
from recovery.twins import STEPS, as_a_script, assert_checkpointed_exactly, replies_of, warnings  # noqa: F401
from upwell._native import lay_out_set, set_layout
from upwell._worker.checkpoint.pickle import origins
from upwell.testing import check_replay

pytestmark = pytest.mark.usefixtures("as_a_script")

UNSET = object()
SEEN = {"steps": 0}
IDS = itertools.count()
TOTAL = 0
TABLE = list(range(400_000))


class Colour(enum.Enum):
    RED, BLUE = 1, 2


@dataclasses.dataclass
class Config:
    limit: object = UNSET
    tags: list = dataclasses.field(default_factory=list)


def remember(item, memory=[]):  # noqa: B006
    memory.append(item)
    remember.calls = getattr(remember, "calls", 0) + 1
    return len(memory), remember.calls


def make_counter():
    count = 0

    def counter():
        nonlocal count
        count += 1
        return count

    return counter


tick = make_counter()


class Base:
    made = 0

    @classmethod
    def count(cls):
        Base.made += 1
        return Base.made


class Variables(Base):
    history = []  # noqa: RUF012
    doomed = "here"

    def __init__(self):
        self.seen, self.read_total, self.table = SEEN, lambda: TOTAL, TABLE

    def step(self):
        global TOTAL, LATE
        TOTAL += 1
        LATE = [*globals().get("LATE", []), TOTAL]
        self.seen["steps"] += 1
        self.history.append(next(IDS))
        if len(self.history) == 2:
            self.table[0] += 1
        if had := hasattr(Variables, "doomed"):
            del Variables.doomed
        return self.history, SEEN, self.read_total(), LATE, remember(0), tick(), self.count(), had, TABLE[0]


class Sentinels:
    def __init__(self):
        self.kept = UNSET, Config(), dataclasses.MISSING, functools._NOT_FOUND, Colour.RED, os.environ, remember

    def step(self, default=UNSET):
        now = default, None, dataclasses.MISSING, functools._NOT_FOUND, Colour.RED, os.environ, remember
        return [a is b for a, b in zip(self.kept, now, strict=True)], self.kept[1].limit is Config().limit is UNSET


class Names(set):
    pass


class Sets:
    def __init__(self):
        self.sets = [set(range(1000)), Names(map(str, range(100))), set(range(0, 64, 8))]
        for each in self.sets:
            for member in list(each)[::3]:
                each.discard(member)
        self.frozen = frozenset(set(range(0, 800, 8)) - set(range(0, 700, 8)))

    def step(self):
        popped = [each.pop() for each in self.sets]
        self.sets[0].update([0, 3, 4096 + popped[0]])
        return popped, list(map(list, [*self.sets, self.frozen]))


class Locks:
    def __init__(self):
        self.held, self.reentrant, self.event = threading.Lock(), threading.RLock(), threading.Event()
        self.room, self.condition, self.local = threading.Semaphore(2), threading.Condition(), threading.local()
        self.queues = queue.Queue(5), queue.PriorityQueue(), queue.SimpleQueue()

    def step(self):
        self.local.steps = getattr(self.local, "steps", 0) + 1
        was_set = self.event.is_set()
        self.event.set()
        self.reentrant.acquire()
        with self.condition:
            self.condition.notify_all()
        for each in self.queues:
            each.put(-self.local.steps), each.put(self.local.steps)
        taken = self.held.acquire(False), self.room.acquire(False), repr(self.reentrant).split("count=")[1][0]
        return taken, was_set, [(each.get(), each.qsize()) for each in self.queues]


class Vertex:
    def __init__(self, name):
        self.name, self.neighbours, self.weights = name, set(), {}

    def __hash__(self):
        return self.name

    def __eq__(self, other):
        return self.name == other.name


class Link:
    def __init__(self, following):
        self.following = following


class Graphs:
    def __init__(self):
        self.vertices = list(map(Vertex, range(5)))
        for one, other in itertools.permutations(self.vertices, 2):
            one.neighbours.add(other)
            one.weights[other] = other.name
        self.chain = functools.reduce(lambda following, _: Link(following), range(1500), None)

    def step(self):
        return [(each.neighbours.pop().name, each.weights.get(Vertex(0))) for each in self.vertices]


class Oddments:
    def __init__(self):
        self.child, self.format = Link(None), struct.Struct("<i")
        self.weak = weakref.ref(self.child), weakref.proxy(self.child), weakref.WeakValueDictionary(a=self.child)
        self.variable, self.counts = contextvars.ContextVar("steps", default=0), collections.Counter()
        self.view = type(type.__dict__)(self.counts)

    def step(self):
        self.variable.set(self.variable.get() + 1)
        self.child.following = self.format.pack(self.variable.get())
        self.counts["steps"] += 1
        return self.weak[0]().following, self.weak[1].following, self.weak[2]["a"].following, dict(self.view)


class Buffers:
    def __init__(self):
        self.lenders = bytearray(16), array.array("b", bytes(16)), mmap.mmap(-1, 16)
        self.arrays = [np.frombuffer(lender, np.uint8)[4::2] for lender in self.lenders]
        self.views = [memoryview(lender)[2:6] for lender in self.lenders]

    def step(self):
        for each, view in zip(self.arrays, self.views, strict=True):
            each += 1
            view[0] += 2
        return list(map(bytes, self.lenders))


class Views:
    def __init__(self):
        self.records, self.objects = np.zeros(3, [("a", "i4"), ("b", "f8")]), np.empty(4, object)
        self.growing = np.zeros(1)
        self.row, self.rest = self.records[1], self.objects[1::2]

    def step(self):
        self.records["a"] += 1
        self.objects[3] = int(self.row["a"])
        self.growing.resize(len(self.growing) + 1, refcheck=False)
        return self.rest.tolist(), len(self.growing)


class Options(dict):
    def __init__(self):
        self.__dict__ = self


class Aliases:
    def __init__(self):
        self.options, self.link = Options(), Link(0)
        self.attributes, self.by_address = vars(self.link), {id(self.link): "link"}

    def step(self):
        self.link.following += 1
        self.options.steps = self.link.following
        return self.options["steps"], self.attributes["following"], self.by_address.get(id(self.link))


class Patcher:
    def __init__(self):
        original = textwrap.dedent
        textwrap.dedent = functools.wraps(original)(lambda text: original(text).upper())
        random.Random.describe = staticmethod(lambda: "patched")

    def step(self):
        return textwrap.dedent("  text"), random.Random().describe()


class Process:
    def __init__(self):
        os.environ["SET_BY_CONSTRUCTOR"] = "yes"
        os.environ.pop("HOME", None)
        sys.path.insert(0, "/nowhere")
        os.chdir("/usr")
        np.seterr(all="raise")
        decimal.getcontext().prec = 5
        logging.basicConfig(level=logging.INFO, format="said %(message)s")

    def step(self):
        variables = os.environ.get("SET_BY_CONSTRUCTOR"), os.environ.get("HOME")
        log = logging.root.level, logging.root.handlers[0].formatter._fmt, logging.root.handlers[0].stream is sys.stderr
        return variables, sys.path[0], os.getcwd(), np.geterr(), decimal.Decimal(1) / 3, log


@pytest.mark.parametrize(
    "cls", [Variables, Sentinels, Sets, Locks, Graphs, Oddments, Buffers, Views, Aliases, Patcher, Process]
)
def test_an_actor_that_is_restored_after_every_call_replies_as_its_twin(cls):
    assert_checkpointed_exactly(cls)


def test_the_replay_check_knows_what_a_checkpoint_holds():
    check_replay(Variables, [("step",)] * 3, restores=2, ignore=["self.table"])


def test_a_set_that_is_laid_out_again_behaves_the_same_for_ever():
    draws = random.Random(0)
    original, copy = set(), set()
    for turn in range(20_000):
        if turn % 97 == 0:
            copy = {"left over"}
            assert lay_out_set(copy, *set_layout(original))
        change, number = draws.choice([set.add, set.add, set.discard, None]), draws.randrange(turn % 3000 + 1) * 8
        outcomes = [change(each, number) if change else each and each.pop() for each in (original, copy)]
        assert outcomes[0] == outcomes[1]
    assert list(original) == list(copy)
    assert not lay_out_set(copy, [object()], set_layout({object()})[1])


def test_objects_that_are_hashed_by_address_leave_their_set_once_each():
    @upwell.remote
    class Pool:
        def fill(self):
            self.jobs = set(map(Link, range(40)))

        def take(self):
            return self.jobs.pop().following

    pool = Pool.remote()
    pool.fill.remote()
    taken = upwell.get([pool.take.remote() for _ in range(20)])
    upwell.kill(pool, no_restart=False)
    taken += upwell.get([pool.take.remote() for _ in range(20)])
    assert sorted(taken) == list(range(40)) and warnings() == []


@pytest.fixture
def make_module(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    names = []

    def make(name, source):
        (tmp_path / f"{name}.py").write_text(textwrap.dedent(source))
        names.append(name)
        importlib.invalidate_caches()
        return importlib.import_module(name)

    yield make
    for name in names:
        del sys.modules[name]


BOOKKEEPING = """
    import functools, itertools, sqlite3, uuid
    from os import environ
    print("a module may print")
    NOTHING, RUN, LEDGER, UNUSED = object(), uuid.uuid4(), [], sqlite3.connect(":memory:")
    DATA, mode = bytes(3 << 20), "first"

    class Entry:
        numbers = itertools.count()

        def __init__(self, note=NOTHING):
            self.number, self.note = next(Entry.numbers), note

    @functools.cache
    def registry():
        return {}

    @functools.lru_cache(2)
    def token(name, *, size=1):
        return {"drawn": next(Entry.numbers)}

    def scale(number):
        return number

    def enter():
        LEDGER.append(Entry())
        registry()[len(LEDGER)] = environ.get("FLAVOUR")
        tokens = token("a"), token(len(LEDGER) // 2, size=2), token("a")
        return [(len(LEDGER), it.note is NOTHING) for it in LEDGER], registry(), mode, scale(2), len(DATA), tokens
"""


@pytest.mark.parametrize("importer", ["script", "method"])
def test_the_variables_of_the_users_own_modules_come_back(make_module, importer):
    module = make_module("bookkeeping", BOOKKEEPING)
    early = module if importer == "script" else None

    class Clerk:
        def __init__(self):
            import bookkeeping

            self.run, bookkeeping.mode, bookkeeping.scale = bookkeeping.RUN, "second", lambda number: 3 * number

        def step(self):
            import bookkeeping

            os.environ["FLAVOUR"] = "plain"
            return bookkeeping.enter(), self.run == bookkeeping.RUN, early in (None, bookkeeping)

    assert_checkpointed_exactly(Clerk)


def test_a_module_that_only_the_actors_arguments_use_comes_back(make_module):
    module = make_module("bookkeeping", BOOKKEEPING)

    @upwell.remote(checkpoint="pickle_every_call")
    class Executor:
        def execute(self, function):
            return function()

    executor = Executor.remote()
    upwell.get(executor.execute.remote(module.enter))
    upwell.kill(executor, no_restart=False)
    assert upwell.get(executor.execute.remote(module.enter))[0] == [(2, True), (2, True)]


def test_a_library_that_is_installed_in_some_other_folder_is_not_taken_for_the_users(make_module, tmp_path):
    (tmp_path / "widgets-1.0.dist-info").mkdir()
    make_module("widgets", ""), make_module("gadgets", "")
    assert [origins.is_users_module(name) for name in ("widgets", "gadgets", "numpy")] == [False, True, False]


def test_large_data_that_came_with_the_code_is_not_copied_until_it_changes():
    weights = np.ones(1 << 20)

    @upwell.remote(checkpoint="pickle")
    class Reader:
        def __init__(self):
            self.weights = weights

        def size(self, change):
            from upwell._core.process import process

            TABLE[0] += change
            return process.actor.save() and process.actor.checkpointer.size_bytes

    reader = Reader.remote()
    assert upwell.get(reader.size.remote(0)) < 100_000 < upwell.get(reader.size.remote(1)) < weights.nbytes


def test_what_an_import_draws_is_saved_unless_it_is_huge_and_then_it_is_checked(make_module):
    source = "import os; SMALL, HUGE, CONSTANT = os.urandom(2 << 20), os.urandom(8) * (9 << 20), bytes(72 << 20)"
    module = make_module("tables", source)

    class Small:
        def __init__(self):
            self.first = module.SMALL[:8]

        def step(self):
            return self.first == module.SMALL[:8], len(module.CONSTANT)

    class Huge:
        def step(self):
            return module.HUGE[:8]

    assert_checkpointed_exactly(Small)
    with pytest.raises(upwell.exceptions.RayActorError, match=r"tables\.HUGE is large"):
        replies_of(Huge, is_killed=True)


def test_a_global_that_is_used_and_cannot_be_saved_is_named_and_its_actor_replayed(make_module):
    module = make_module("tickets", "TICKETS = (number for number in range(100))")

    class Seller:
        def step(self):
            return next(module.TICKETS)

    assert replies_of(Seller, is_killed=True) == list(range(STEPS))
    (warning,) = warnings()
    assert "Seller" in warning and "tickets.TICKETS" in warning


def test_an_actor_that_keeps_a_descriptor_is_replayed(tmp_path):
    class Reader:
        def __init__(self):
            self.fd = os.open(tmp_path / "bytes", os.O_RDONLY)

        def step(self):
            return os.lseek(self.fd, 1, os.SEEK_CUR)

    (tmp_path / "bytes").touch()
    assert replies_of(Reader, is_killed=True) == [1, 2, 3]
    assert "Reader.fd is a file descriptor" in warnings()[0]


class Scribe:
    def __init__(self, folder):
        (folder / "lines").write_bytes("".join(f"línea {number}\r\n" for number in range(5000)).encode())
        self.lines, self.bytes = open(folder / "lines"), open(folder / "lines", "rb")  # noqa: SIM115
        self.written, self.appended = open(folder / "written", "w", newline=""), open(folder / "appended", "a")  # noqa: SIM115
        self.rows, self.scratch = csv.writer(self.written), tempfile.TemporaryFile()  # noqa: SIM115
        logging.getLogger("scribe").addHandler(logging.FileHandler(folder / "log", "w"))

    def step(self):
        line = next(self.lines)
        self.rows.writerow(line.split())
        self.appended.write(line)
        self.written.flush(), self.appended.flush()
        logging.getLogger("scribe").warning(line.strip())
        self.scratch.write(self.bytes.read(3))
        self.scratch.seek(0)
        return line, self.scratch.read()


@pytest.mark.parametrize("checkpoint", ["pickle_every_call", "auto"])
def test_open_files_go_on_where_they_were(tmp_path, checkpoint):
    outcomes = []
    for is_killed in True, False:
        (folder := tmp_path / str(is_killed)).mkdir()
        replies = replies_of(Scribe, folder, is_killed=is_killed, checkpoint=checkpoint)
        outcomes.append((replies, [(folder / name).read_bytes() for name in ("written", "appended", "log")]))
    assert outcomes[0] == outcomes[1] and warnings() == []


def test_a_memory_map_still_leads_to_its_file_and_no_call_adds_to_it_twice(tmp_path):
    class Tally:
        def __init__(self):
            self.counts = np.lib.format.open_memmap(tmp_path / "counts.npy", "w+", np.int64, (2, 1 << 20))
            self.row, self.copy = self.counts[1], np.load(tmp_path / "counts.npy", mmap_mode="r")

        def step(self):
            self.row[5] += 1
            self.counts.flush()
            return int(self.copy[1, 5])

    assert replies_of(Tally, is_killed=True, checkpoint="auto") == [1, 2, 3]
    assert np.load(tmp_path / "counts.npy")[1, 5] == STEPS and warnings() == []
