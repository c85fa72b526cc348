"""What cannot be pickled, or stays in one long step, comes back from where it had got to."""

import contextlib
import ctypes
import gc
import hashlib
import http.client
import http.server
import os
import random
import shutil
import signal
import socket
import sqlite3
import sys
import tempfile
import threading
import time
import urllib.parse
import zipfile

import numpy as np
import pytest

import upwell
from support import on_node, run_upwell, until
from upwell._worker.checkpoint.image import writing
from upwell._worker.replay import made

OFTEN = {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "0.2"}}
NOT_YET = {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "1000"}}
"""For a step that is to have no savepoint until it has signed. One that was slow to load would have one at once."""


@pytest.fixture
def testbed(idle_testbed):
    idle_testbed.start(runtime_env=OFTEN)
    return idle_testbed


def sign(folder):
    """Leaves a file for each time that this line is run, replays included."""
    with upwell.unrecorded():
        os.close(tempfile.mkstemp(prefix="began", dir=folder)[0])
    os.environ.update(OFTEN["env_vars"])


def beginnings(folder):
    return len(list(folder.glob("began*")))


def await_origin(testbed, name, origin):
    until(lambda: [row for row in testbed.listed(name) if row["restores_from"] == origin])


@upwell.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.entries, self.is_closed = [], False

    def add(self, entry):
        self.entries.append(entry)
        return self.is_closed

    def count(self):
        return len(self.entries)

    def close(self):
        self.is_closed = True

    def all(self):
        return self.entries


def await_more(ledger, count=20):
    target = upwell.get(ledger.count.remote()) + count
    until(lambda: upwell.get(ledger.count.remote()) >= target)


def loop(ledger, folder):
    """Returns what it has told the ledger, which depends on clocks, entropy, a stored array and an old ref."""
    sign(folder)
    old, viewed = upwell.put(7), upwell.get(upwell.put(np.arange(100_000)))
    told, last_s = [], time.monotonic()
    while True:
        now_s = time.monotonic()
        told.append((len(told), random.random(), os.urandom(2), now_s >= last_s, int(viewed[len(told)])))
        last_s = now_s
        if upwell.get(ledger.add.remote(told[-1])):
            return told, upwell.get(old)
        time.sleep(0.01)


@upwell.remote(runtime_env=NOT_YET)
class Looper:
    def run(self, ledger, folder):
        return loop(ledger, folder)

    def ping(self):
        return "idle"


@upwell.remote(num_cpus=0)
class Simulator:
    """Its state is in C, as PyBullet's is."""

    def __init__(self, folder):
        sign(folder)
        ctypes.CDLL(None).srand(5)
        self.steps = (step for step in range(10**9))

    def step(self):
        return next(self.steps), ctypes.CDLL(None).rand()


def twin_steps(count):
    libc = ctypes.CDLL(None)
    libc.srand(5)
    return [(step, libc.rand()) for step in range(count)]


def step_until_imaged(testbed, simulator):
    replies = []

    def is_imaged():
        replies.append(upwell.get(simulator.step.remote()))
        return testbed.listed("Simulator")[0]["restores_from"] == "snapshot"

    until(is_imaged)
    return replies


def check_loop(ledger, result, folder, runs=1):
    ledger.close.remote()
    told, old = upwell.get(result)
    assert upwell.get(ledger.all.remote()) == told
    assert [(entry[0], entry[3], entry[4]) for entry in told] == [(step, True, step) for step in range(len(told))]
    assert (old, beginnings(folder)) == (7, runs)


def test_an_actor_that_cannot_be_pickled_comes_back_from_a_snapshot(testbed, tmp_path):
    simulator = Simulator.remote(tmp_path)
    replies = step_until_imaged(testbed, simulator)
    for kill in testbed.kill_node_of, testbed.kill_worker_of:
        kill("Simulator")
        replies += upwell.get([simulator.step.remote() for _ in range(5)])
    assert replies == twin_steps(len(replies))
    assert beginnings(tmp_path) == 1


def test_a_small_change_costs_a_small_delta_on_each_node_that_the_actor_comes_to(testbed, tmp_path):
    @upwell.remote(checkpoint="snapshot")
    class World:
        def __init__(self):
            sign(tmp_path)
            self.cells, self.steps = np.random.default_rng(0).integers(0, 256, 40 << 20, np.uint8), 0

        def step(self):
            self.steps += 1
            self.cells[self.steps * 4099] ^= 1
            with upwell.unrecorded():
                (own,) = (it for it in gc.get_objects() if isinstance(it, writing.Writing))
                (tmp_path / "chain").write_text(f"{own.base and own.base.ref.hex()} {len(own._deltas.kept)}")

        def changed(self):
            return np.flatnonzero(self.cells != np.random.default_rng(0).integers(0, 256, 40 << 20, np.uint8)).tolist()

    def chain_beyond(length):
        upwell.get(calls.append(world.step.remote()) or calls[-1])
        base, deltas = (tmp_path / "chain").read_text().split()
        return int(deltas) > length and (base, int(deltas))

    world, calls = World.options(**on_node(testbed.cluster.other_node()["id"], soft=True)).remote(), []
    base, length = until(lambda: chain_beyond(1))
    for kill in testbed.kill_node_of, testbed.kill_worker_of:
        kill("World")
        later_base, length = until(lambda length=length: chain_beyond(length + 1))
        assert later_base == base
    assert upwell.get(world.changed.remote()) == [4099 * step for step in range(1, len(calls) + 1)]
    assert beginnings(tmp_path) == 1


def test_rollouts_whose_node_dies_are_replayed_beside_their_actors(testbed):
    @upwell.remote(num_cpus=0)
    def rollout(ledger):
        while not upwell.get(ledger.add.remote(0)):
            time.sleep(0.05)

    def homes(name):
        return sorted(row["node"] for row in testbed.listed(name) if row["node"] not in (None, doomed))

    placed = on_node(doomed := testbed.cluster.other_node()["id"], soft=True)
    ledgers = [Ledger.options(**placed).remote() for _ in range(4)]
    rollouts = [rollout.options(**placed).remote(ledger) for ledger in ledgers]
    for ledger in ledgers:
        await_more(ledger, 2)
    testbed.kill_node(doomed)
    for ledger in ledgers:
        await_more(ledger, 2)
    assert len(homes("rollout")) == 4
    assert homes("rollout") == sorted(row["node"] for row in testbed.list("actors"))
    upwell.get([*(ledger.close.remote() for ledger in ledgers), *rollouts])


def test_siblings_share_an_image_which_outlives_its_actor_and_their_node(testbed, tmp_path):
    class World:
        def __init__(self, seed, *, is_twin=False):
            if not is_twin:
                sign(tmp_path)
            self.cells = bytearray(random.Random(seed).randbytes(self.size_bytes))
            ctypes.CDLL(None).srand(5 + seed)
            self.steps = (step for step in range(10**9))

        def step(self):
            self.cells[self.cells[0]] ^= 1
            return hashlib.sha256(self.cells).digest(), next(self.steps), ctypes.CDLL(None).rand()

        def note_base(self, path):
            own = sys.modules["upwell._core.process"].process.actor._stage.snapshots._writing
            with upwell.unrecorded():
                path.write_text(f"{own.base.ref.hex()} {own._deltas._first_bytes / own.base.image.size}")

    node, replies = testbed.cluster.other_node()["id"], {}
    options = {"num_cpus": 0, "checkpoint": "snapshot", "runtime_env": NOT_YET, **on_node(node, soft=True)}
    small, other, large = (
        type(name, (World,), {"size_bytes": size}) for name, size in [("A", 10**5), ("B", 10**5), ("C", 2 * 10**7)]
    )
    for seed, kind in enumerate([small, small, other, large, large]):
        actor = upwell.remote(**options)(kind).remote(seed)
        replies[actor] = kind, seed
        upwell.get(actor.step.remote())
        until(lambda: all(row["restores_from"] == "snapshot" for row in testbed.list("actors")))
    upwell.get([actor.note_base.remote(tmp_path / str(seed)) for actor, (_, seed) in replies.items()])
    bases, shares = zip(*((tmp_path / str(seed)).read_text().split() for seed in range(5)), strict=True)
    assert all(0 < float(share) < 0.2 for share in shares[1:3])
    assert bases[0] == bases[1] == bases[2] != bases[3] == bases[4]
    upwell.kill(next(iter(replies)))
    testbed.kill_node(node)
    later = {actor: upwell.get([actor.step.remote() for _ in range(5)]) for actor in list(replies)[1:]}
    assert beginnings(tmp_path) == 5
    for actor, reply in later.items():
        twin = replies[actor][0](replies[actor][1], is_twin=True)
        assert reply == [twin.step() for _ in range(6)][1:]


def test_a_first_snapshot_in_a_long_call_is_a_delta_from_a_siblings_image(testbed, tmp_path):
    class World:
        def __init__(self, seed):
            self.cells = bytearray(random.Random(seed).randbytes(10**5))

        def play(self, mark, end):
            own = sys.modules["upwell._core.process"].process.actor._stage.snapshots
            while not end.exists():
                self.cells[0] = self.cells[1]
                time.sleep(0.02)
                with upwell.unrecorded():
                    if own._writing._deltas.kept and not mark.exists():
                        mark.write_text(str(own._writing._deltas._first_bytes / own._writing.base.image.size))
            return self.cells

    node, end = testbed.cluster.other_node()["id"], tmp_path / "end"
    placed = upwell.remote(num_cpus=0, checkpoint="snapshot", **on_node(node, soft=True))(World)
    first = placed.remote(0)
    upwell.get(first.play.remote(tmp_path / "0", tmp_path))
    until(lambda: all(row["restores_from"] == "snapshot" for row in testbed.list("actors")))
    second = placed.remote(1)
    playing = second.play.remote(mark := tmp_path / "1", end)
    until(lambda: mark.exists() and mark.read_text())
    testbed.kill_node(node)
    end.touch()
    assert upwell.get(playing)[1:] == random.Random(1).randbytes(10**5)[1:]
    assert 0 < float(mark.read_text()) < 0.2


def test_a_snapshot_that_falls_due_while_the_last_is_written_leaves_the_chain_whole(testbed, tmp_path):
    class World:
        def play(self, mark, end):
            sign(tmp_path)
            os.environ.update(NOT_YET["env_vars"])
            state = sys.modules["upwell._core.process"]
            own = state.process.actor._stage.snapshots
            prepare, finish = own._prepare_delta, writing.Writing.finish

            def prepare_slowly(**options):  # As on a crowded node.
                is_ready = prepare(**options)
                own._await_writer()
                return is_ready

            def finish_slowly(*args, **options):
                time.sleep(0.5)
                return finish(*args, **options)

            own._prepare_delta, writing.Writing.finish = prepare_slowly, finish_slowly
            for reminders in 1, 1, 2:
                for _ in range(reminders):
                    own._interrupt(state.thread.run)
                with upwell.unrecorded():
                    own._await_writer()
            with upwell.unrecorded():
                mark.write_text(str(len(own._writing._deltas.kept)))
            while not end.exists():
                time.sleep(0.02)
            return "done"

    node, mark, end = testbed.cluster.other_node()["id"], tmp_path / "mark", tmp_path / "end"
    world = upwell.remote(num_cpus=0, checkpoint="snapshot", runtime_env=NOT_YET, **on_node(node, soft=True))(World)
    actor = world.remote()
    playing = actor.play.remote(mark, end)
    until(lambda: mark.exists() and mark.read_text())
    deltas = int(mark.read_text())
    testbed.kill_node(node)
    end.touch()
    assert upwell.get(playing, timeout=20) == "done"
    assert (beginnings(tmp_path), deltas) == (1, 2)


def test_a_delta_that_does_not_follow_its_chain_is_not_kept(testbed, tmp_path):
    class World:
        def play(self, mark, end):
            sign(tmp_path)
            os.environ.update(NOT_YET["env_vars"])
            state = sys.modules["upwell._core.process"]
            own = state.process.actor._stage.snapshots
            for number in range(4):
                with upwell.unrecorded():
                    if number == 3 and not mark.exists():
                        del own._writing._deltas.kept[1:]
                own._interrupt(state.thread.run)
                with upwell.unrecorded():
                    own._await_writer()
            with upwell.unrecorded():
                mark.touch()
            while not end.exists():
                time.sleep(0.02)
            return "done"

    node, mark, end = testbed.cluster.other_node()["id"], tmp_path / "mark", tmp_path / "end"
    world = upwell.remote(num_cpus=0, checkpoint="snapshot", runtime_env=NOT_YET, **on_node(node, soft=True))(World)
    actor = world.remote()
    playing = actor.play.remote(mark, end)
    until(mark.exists)
    testbed.kill_node(node)
    end.touch()
    assert (upwell.get(playing, timeout=20), beginnings(tmp_path)) == ("done", 1)


def test_the_chains_of_siblings_begin_at_one_image_which_outlives_its_actor_and_their_node(idle_testbed):
    @upwell.remote(num_cpus=0, max_concurrency=2)
    class Racer:
        def __init__(self):
            self.readings = []

        def read(self):
            self.readings.append(time.time_ns.__wrapped__())
            return self.readings

        def reference(self):
            return next(it._reference or it._base for it in gc.get_objects() if type(it).__name__ == "OutputSnapshots")

    idle_testbed.start()
    placed, seen = Racer.options(**on_node(node := idle_testbed.cluster.other_node()["id"], soft=True)), {}
    for racer in (placed.remote() for _ in range(3)):
        seen[racer] = [upwell.get(racer.read.remote()) for _ in range(3)][-1]
    references = set(upwell.get([racer.reference.remote() for racer in seen]))
    assert len(references) == 1 and b"" not in references
    first, *others = seen
    upwell.kill(first)
    idle_testbed.kill_node(node)
    assert [upwell.get(racer.read.remote())[:3] for racer in others] == [seen[racer] for racer in others]


def test_an_image_whose_files_cannot_be_synced_holds_up_neither_the_next_nor_a_reply(testbed, tmp_path):
    def fail_once(_self):
        def sync(_paths):
            made.sync = real
            raise FileNotFoundError

        real, made.sync = made.sync, sync

    simulator = Simulator.options(checkpoint="snapshot").remote(tmp_path)
    upwell.get(simulator.__ray_call__.remote(fail_once))
    for _ in range(3):
        upwell.get(simulator.__ray_call__.remote(lambda _: ctypes.CDLL(None).getppid() + id(object())), timeout=30)


def test_a_thread_that_is_started_after_a_snapshot_is_not_taken_for_its_writer(testbed):
    def start_thread(_):
        while len(sys._current_frames()) > 1:
            time.sleep(0.01)
        threading.Thread(target=threading.Event().wait, daemon=True).start()

    ledger = Ledger.remote()
    for act in lambda _: None, start_thread:
        upwell.get(ledger.__ray_call__.remote(act))
        until(lambda: testbed.listed("Ledger")[0]["replay_steps"] == 0)


def test_an_actor_that_can_have_no_snapshot_keeps_its_calls_and_is_not_pickled(testbed):
    @upwell.remote
    class Client:
        def __init__(self):
            self.listener = socket.create_server(("127.0.0.1", 0))

        def __getstate__(self):
            return {}

        def count(self):
            urllib.parse.uses_netloc.append("counted")  # No pickle holds this.
            return urllib.parse.uses_netloc.count("counted")

    client, counts = Client.remote(), []

    def is_warned():
        counts.append(upwell.get(client.count.remote()))
        return any("so all its calls are kept" in text for text in testbed.warnings())

    until(is_warned)
    assert testbed.listed("Client")[0]["restores_from"] != "pickle"
    testbed.kill_node_of("Client")
    assert upwell.get(client.count.remote()) == len(counts) + 1


def test_an_idle_actor_has_a_snapshot_only_to_let_go_of_much(idle_testbed):
    idle_testbed.start()
    light, heavy = Ledger.remote(), upwell.remote(type("Heavy", (Ledger.__ray_actor_class__,), {})).remote()
    upwell.get([light.count.remote(), heavy.__ray_call__.remote(lambda *_: None, bytes(20 << 20))])
    await_origin(idle_testbed, "Heavy", "snapshot")
    assert idle_testbed.listed("Ledger")[0]["restores_from"] == "constructor"


def test_the_reply_to_a_call_that_reads_by_way_of_c_waits_for_a_snapshot(idle_testbed, tmp_path):
    @upwell.remote
    class Reader:
        def read(self, path):
            libc, byte = ctypes.CDLL(None), ctypes.create_string_buffer(4096)
            descriptor = libc.open(os.fsencode(path), os.O_RDONLY)
            libc.read(descriptor, byte, len(byte))
            libc.close(descriptor)
            self.first = byte.raw[:1]

        def recall(self):
            return self.first

    idle_testbed.start()
    reader = Reader.remote()
    for contents in b"a", b"b":
        (tmp_path / "file").write_bytes(contents * 4096)
        upwell.get(reader.read.remote(str(tmp_path / "file")))
    (tmp_path / "file").write_bytes(b"c" * 4096)
    idle_testbed.kill_node_of("Reader")
    assert upwell.get(reader.recall.remote()) == b"b"


def test_an_actor_that_has_no_pickle_is_warned_only_if_it_can_have_no_snapshot_either(idle_testbed):
    @upwell.remote(num_cpus=0)
    class Keeper:
        __upwell_stateless__ = ()  # So it asks for pickles.

        def __init__(self, make):
            self.kept = make()

    idle_testbed.start()
    listener = upwell.remote(num_cpus=0)(type("Listener", (Keeper.__ray_actor_class__,), {}))
    actors = [Keeper.remote(lambda: (_ for _ in ()))]
    upwell.get(actors[0].__ray_ready__.remote())
    actors.append(listener.remote(lambda: socket.create_server(("127.0.0.1", 0))))
    (warning,) = until(idle_testbed.warnings)
    assert "Listener cannot be checkpointed (" in warning and "can have no snapshot either" in warning


def test_a_capture_that_only_looks_for_obstacles_leaves_none_behind(testbed):
    @upwell.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "4"}})
    class Keeper:
        __upwell_stateless__ = ()

        def __init__(self):
            gc.disable()
            self.kept = (_ for _ in ())

        def touch(self):
            pass

    keeper = Keeper.remote()
    until(lambda: upwell.get(keeper.touch.remote()) or testbed.listed("Keeper")[0]["restores_from"] == "snapshot")


def test_an_endless_method_goes_on_from_its_middle_again_and_again(testbed, tmp_path):
    ledger, looper = Ledger.remote(), Looper.remote()
    result = looper.run.remote(ledger, tmp_path)
    await_origin(testbed, "Looper", "savepoint")
    for kill in testbed.kill_worker_of, testbed.kill_node_of:
        kill("Looper")
        await_more(ledger, 150)
    check_loop(ledger, result, tmp_path)
    assert upwell.get(looper.ping.remote()) == "idle"


def test_a_long_task_goes_on_from_its_middle(testbed, tmp_path):
    ledger = Ledger.remote()
    result = upwell.remote(runtime_env=NOT_YET)(loop).remote(ledger, tmp_path)
    until(lambda: any(row["has_savepoint"] for row in testbed.listed("loop")))
    testbed.kill_node_of("loop")
    await_more(ledger)
    check_loop(ledger, result, tmp_path)


def test_a_submitted_script_goes_on_from_its_middle_with_all_that_it_printed(idle_testbed, tmp_path, monkeypatch):
    monkeypatch.setenv(*next(iter(NOT_YET["env_vars"].items())))
    idle_testbed.start()
    (script := tmp_path / "job.py").write_text(
        "import os, tempfile, time, upwell\n"
        f"with upwell.unrecorded(): os.close(tempfile.mkstemp(prefix='began', dir={str(tmp_path)!r})[0])\n"
        f"os.environ.update({OFTEN['env_vars']})\n"
        "step = 0\n"
        f"while not os.path.exists({str(tmp_path / 'stop')!r}):\n"
        "    print(upwell.get(upwell.put(step)))\n"
        "    step += 1\n"
        "    time.sleep(0.02)\n"
    )
    address = "--address", idle_testbed.cluster.address
    job = run_upwell("submit", *address, str(script)).stdout.strip()
    await_origin(idle_testbed, "SubmittedScript", "savepoint")
    idle_testbed.kill_node_of("SubmittedScript")
    (tmp_path / "stop").touch()
    printed = run_upwell("wait", *address, job).stdout.split()
    assert printed == [str(step) for step in range(len(printed))] != []
    assert beginnings(tmp_path) == 1


def test_a_generator_goes_on_from_its_middle(testbed, tmp_path):
    @upwell.remote(runtime_env=NOT_YET)
    class Source:
        def items(self):
            sign(tmp_path)
            while not (tmp_path / "stop").exists():
                yield self.__dict__.setdefault("made", []).append(0) or len(self.made)
                time.sleep(0.01)

    source = Source.remote()
    stream = source.items.remote()
    await_origin(testbed, "Source", "savepoint")
    testbed.kill_node_of("Source")
    (tmp_path / "stop").touch()
    items = [upwell.get(item) for item in stream]
    assert items == list(range(1, len(items) + 1))
    assert beginnings(tmp_path) == 1


def test_a_savepoint_lets_go_of_what_the_history_held(testbed):
    @upwell.remote
    class Hoarder:
        def run(self, ledger):
            for _ in range(20):
                upwell.put(bytes(1 << 20))
            upwell.get(ledger.add.remote(0))
            while True:
                time.sleep(0.01)

    def kept_bytes():
        return {row["label"].rpartition(".")[2]: row["kept_bytes"] for row in testbed.list("actors")}

    ledger = Ledger.remote()
    plain = type("Plain", (Hoarder.__ray_actor_class__,), {})
    actors = Hoarder.remote(), upwell.remote(checkpoint="pickle")(plain).remote()
    running = [actor.run.remote(ledger) for actor in actors]
    until(lambda: upwell.get(ledger.count.remote()) == len(running))
    await_origin(testbed, "Hoarder", "savepoint")
    until(lambda: kept_bytes()["Hoarder"] < 1 << 20)
    (row,) = testbed.listed("Plain")
    assert row["kept_bytes"] >= 20 << 20
    until(lambda: testbed.listed("Plain")[0]["replay_us"] > row["replay_us"])


def test_a_call_that_keeps_crashing_is_undone_in_spite_of_its_savepoints(testbed, tmp_path):
    @upwell.remote
    class Fragile:
        level = 1

        def spoil(self):
            self.level = 2
            with upwell.unrecorded():
                while not (tmp_path / "crash").exists():
                    time.sleep(0.01)
            os._exit(1)

        def read(self):
            return self.level

    fragile = Fragile.remote()
    spoiling = fragile.spoil.remote()
    await_origin(testbed, "Fragile", "savepoint")
    (tmp_path / "crash").touch()
    with pytest.raises(upwell.exceptions.RayError, match="as if it had not been called"):
        upwell.get(spoiling)
    assert upwell.get(fragile.read.remote()) == 1
    (warning,) = testbed.warnings()
    assert "reads its inputs afresh" in warning


def test_a_marked_loop_goes_on_from_its_mark_without_any_snapshot(testbed, tmp_path):
    @upwell.remote(checkpoint="pickle")
    class Marked:
        def run(self, ledger):
            sign(tmp_path)
            self.told, old = [], upwell.put(7)
            self.rounds(ledger)
            return self.told, upwell.get(old)

        def rounds(self, ledger):
            step, last_s = 0, time.monotonic()
            while True:
                upwell.savepoint()
                self.told.append((step, random.random(), os.urandom(2), time.monotonic() >= last_s, step))
                step, last_s = step + 1, time.monotonic()
                if upwell.get(ledger.add.remote(self.told[-1])):
                    return
                time.sleep(0.01)

    ledger, marked = Ledger.remote(), Marked.remote()
    result = marked.run.remote(ledger)
    await_origin(testbed, "Marked", "savepoint")
    for kill in testbed.kill_worker_of, testbed.kill_node_of:
        kill("Marked")
        await_more(ledger, 60)
    check_loop(ledger, result, tmp_path)


def test_a_mark_that_cannot_work_says_why(testbed):
    @upwell.remote(checkpoint="pickle")
    class Misplaced:
        def run(self):
            for _ in range(10**6):
                upwell.savepoint()
                time.sleep(0.01)

    misplaced = Misplaced.remote()
    misplaced.run.remote()
    (warning,) = until(testbed.warnings)
    assert "does nothing in Misplaced.run" in warning and "in no `for`" in warning


def test_what_no_snapshot_can_hold_is_named(testbed):
    @upwell.remote
    class Listener:
        def run(self):
            with socket.create_server(("127.0.0.1", 0)):
                while True:
                    time.sleep(0.01)

    listener = Listener.remote()
    listener.run.remote()
    (warning,) = until(testbed.warnings)
    assert "Listener.run runs for long, and can have no snapshot" in warning and "socket" in warning
    assert testbed.listed("Listener")[0]["restores_from"] == "constructor"


def library_in(folder):
    """Its path. An image carries no library, and no machine keeps a spare of one so large."""
    shutil.copy(sys.executable, path := folder / "library.so")
    os.truncate(path, 769 << 20)
    return path


def test_a_snapshot_that_fits_no_machine_and_has_no_history_is_kept_until_one_that_it_fits_is_there(testbed, tmp_path):
    library = library_in(tmp_path)

    @upwell.remote(num_cpus=0)
    class Simulator(globals()["Simulator"].__ray_actor_class__):
        def __init__(self):
            super().__init__(tmp_path)
            with upwell.unrecorded():
                self.library = os.open(library, os.O_RDONLY)

    simulator = Simulator.remote()
    upwell.get([simulator.__ray_call__.remote(lambda *_: None, os.urandom(1 << 20)) for _ in range(20)])
    until(lambda: testbed.listed("Simulator")[0]["replay_steps"] == 0)  # That was too much to keep.
    replies = step_until_imaged(testbed, simulator)
    testbed.kill_node_of("Simulator", lambda: library.rename(tmp_path / "away"))
    waiting = simulator.step.remote()
    (warning,) = until(lambda: [each for each in testbed.warnings() if "cannot be restored" in each])
    assert str(library) in warning
    (tmp_path / "away").rename(library)
    testbed.restart_nodes()
    assert [*replies, upwell.get(waiting)] == twin_steps(len(replies) + 1)
    assert beginnings(tmp_path) == 1


def test_a_task_whose_savepoints_fit_no_machine_is_replayed_from_its_beginning(testbed, tmp_path):
    library = library_in(tmp_path)

    @upwell.remote(runtime_env=NOT_YET)
    def tied(ledger):
        with upwell.unrecorded(), contextlib.suppress(FileNotFoundError):
            os.open(library, os.O_RDONLY)
        return loop(ledger, tmp_path)

    ledger = Ledger.remote()
    result = tied.remote(ledger)
    for kill in testbed.kill_worker_of, lambda name: testbed.kill_node_of(name, library.unlink):
        until(lambda: any(row["has_savepoint"] for row in testbed.listed("tied")))
        kill("tied")
        await_more(ledger)
    check_loop(ledger, result, tmp_path, runs=2)


def test_the_history_behind_a_checkpoint_keeps_no_actor_alive(testbed):
    @upwell.remote(num_cpus=0)
    class Visitor:
        def visit(self, ledger):
            return upwell.get(ledger.count.remote())

    visitor = Visitor.remote()
    assert upwell.get(visitor.visit.remote(Ledger.remote())) == 0
    until(lambda: not testbed.listed("Ledger"))


def test_a_history_is_not_given_up_for_a_snapshot_that_other_machines_could_not_use(testbed, tmp_path):
    @upwell.remote
    class Scratcher:
        def run(self):
            # To every other process this path leads elsewhere, as one on a machine's own disk would.
            os.chdir(tmp_path)
            os.mkdir("/proc/self/cwd/scratch")
            while True:
                time.sleep(0.01)

    scratcher = Scratcher.remote()
    scratcher.run.remote()
    (warning,) = until(testbed.warnings)
    assert "too few machines could restore it" in warning and "scratch, which it made in no shared folder" in warning
    assert testbed.listed("Scratcher")[0]["restores_from"] == "constructor"


def check_images(testbed, actor, name, folder):
    """Returns how often it has called `step`, whose reply must be that count."""
    replies = []

    def is_imaged():
        replies.append(upwell.get(actor.step.remote()))
        return testbed.listed(name)[0]["restores_from"] in ("snapshot", "savepoint")

    until(is_imaged)
    for kill in testbed.kill_worker_of, testbed.kill_node_of:
        replies += upwell.get([actor.step.remote() for _ in range(3)])
        kill(name)
    replies += upwell.get([actor.step.remote() for _ in range(3)])
    assert replies == list(range(1, len(replies) + 1))
    assert beginnings(folder) == 1
    return len(replies)


def test_an_actor_has_snapshots_with_an_archive_and_temporary_files_open(testbed, tmp_path):
    @upwell.remote
    class Archiver:
        def __init__(self):
            sign(tmp_path)
            self.archive = zipfile.ZipFile(tmp_path / "out.zip", "w")
            self.spools = tempfile.TemporaryFile(), tempfile.NamedTemporaryFile(dir=tmp_path)  # noqa: SIM115

        def step(self):
            self.archive.writestr(str(len(self.archive.filelist)), "x")
            for spool in self.spools:
                spool.write(b"x")
                spool.seek(0)
            (count,) = {len(spool.read()) for spool in self.spools}
            return count

        def close(self):
            self.archive.close()

    archiver = Archiver.remote()
    steps = check_images(testbed, archiver, "Archiver", tmp_path)
    upwell.get(archiver.close.remote())
    with zipfile.ZipFile(tmp_path / "out.zip") as archive:
        assert [archive.read(name) for name in archive.namelist()] == [b"x"] * steps


def test_an_actor_has_snapshots_with_a_database_open_and_none_with_each_reply(testbed, tmp_path):
    @upwell.remote
    class Recorder:
        def __init__(self):
            sign(tmp_path)
            self.hash, self.database = hashlib.md5(), sqlite3.connect(tmp_path / "database")
            self.database.execute("create table steps (number)")
            self.reader = sqlite3.connect(tmp_path / "database")

        def step(self):
            with self.database:
                self.database.execute("insert into steps values (0)")
            return self.reader.execute("select count(*) from steps").fetchone()[0]

    check_images(testbed, recorder := Recorder.remote(), "Recorder", tmp_path)
    await_origin(testbed, "Recorder", "snapshot")
    upwell.get(recorder.__ray_call__.remote(lambda _: os.environ.update(NOT_YET["env_vars"])))
    for _ in range(3):
        upwell.get(recorder.step.remote())
    assert testbed.listed("Recorder")[0]["replay_steps"] >= 3


def test_an_actor_has_snapshots_with_a_connection_kept_alive(testbed, tmp_path):
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            posts.append(self.path)
            self.send_response(200)
            self.send_header("Content-Length", "1")
            self.end_headers()
            self.wfile.write(b"x")

    @upwell.remote
    class Poster:
        def __init__(self, port):
            sign(tmp_path)
            self.connection, self.count = http.client.HTTPConnection("127.0.0.1", port), 0

        def step(self):
            self.connection.request("POST", "/")
            self.count += len(self.connection.getresponse().read())
            return self.count

    posts = []
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            assert check_images(testbed, Poster.remote(server.server_port), "Poster", tmp_path) == len(posts)
        finally:
            server.shutdown()


def test_a_reply_gets_its_snapshot_though_a_machine_that_is_asked_has_just_died(idle_testbed):
    @upwell.remote
    class Reader:
        def read(self):
            libc = ctypes.CDLL(None)
            descriptor = libc.open(os.fsencode(sys.executable), os.O_RDONLY)
            libc.read(descriptor, ctypes.create_string_buffer(4096), 4096)
            libc.close(descriptor)

    idle_testbed.start()
    reader = Reader.remote()
    upwell.get(reader.__ray_ready__.remote())
    spared = idle_testbed.node_of("Reader"), upwell.get_runtime_context().get_node_id()
    victim = next(node for node in idle_testbed.cluster.nodes() if node["id"] not in spared)
    os.kill(victim["pid"], signal.SIGSTOP)
    upwell.get(reader.read.remote())
    idle_testbed.kill_node(victim["id"])
    assert idle_testbed.listed("Reader")[0]["restores_from"] in ("savepoint", "snapshot")


def test_a_call_that_writes_a_file_needs_no_snapshot(idle_testbed, tmp_path):
    @upwell.remote
    class Logger:
        def log(self):
            os.close(os.open(tmp_path / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT))

    idle_testbed.start()
    logger = Logger.remote()
    upwell.get(logger.log.remote())
    assert idle_testbed.listed("Logger")[0]["restores_from"] == "constructor"


@pytest.mark.parametrize("ending", ["remove", "rename", "rmtree"])
def test_a_file_that_was_open_in_a_savepoint_does_not_come_back_once_it_is_gone(testbed, tmp_path, ending):
    out = tmp_path / "out"

    def await_file(name):
        while not (tmp_path / name).exists():
            upwell.get(upwell.put(time.sleep(0.02)))

    @upwell.remote(runtime_env=NOT_YET)
    def publish():
        (out / "work").mkdir(parents=True)
        with open(part := out / "work/part", "w") as file:
            file.write("whole")
            sign(tmp_path)
            await_file("go")
            os.environ.update(NOT_YET["env_vars"])
        if ending == "rename":
            part.rename(out / "final")
        else:
            part.unlink() if ending == "remove" else shutil.rmtree(part.parent)
        (tmp_path / "published").touch()
        await_file("stop")

    result = publish.remote()
    until(lambda: any(row["has_savepoint"] for row in testbed.listed("publish")))
    (tmp_path / "go").touch()
    until((tmp_path / "published").exists)
    left = sorted(out.rglob("*"))
    testbed.kill_node_of("publish")
    (tmp_path / "stop").touch()
    upwell.get(result)
    assert sorted(out.rglob("*")) == left
    assert beginnings(tmp_path) == 1
