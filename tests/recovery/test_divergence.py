"""What cannot be replayed is never silently different."""

import asyncio
import concurrent.futures
import contextlib
import ctypes
import gc
import multiprocessing.pool
import os
import subprocess
import sys
import threading
import time

import pytest

import upwell
from recovery.pauses import kill_paused, pause_once
from support import attempt, crash, unreplayable, until
from upwell.exceptions import ActorDiedError, ActorUnavailableError, NondeterminismError


@upwell.remote
class Sink:
    def __init__(self):
        self.items = []

    def add(self, item):
        self.items.append(item)
        return len(self.items)

    def all(self):
        return self.items


@upwell.remote
class Fickle:
    def __init__(self, sink):
        self.sink, self.places = sink, []
        self.never_saved = (_ for _ in ())

    def reply(self, _path):
        return unreplayable()

    def forward(self, _path):
        self.places.append(upwell.get(self.sink.add.remote(unreplayable())))

    def forward_large(self, _path):
        self.places.append(upwell.get(self.sink.add.remote([unreplayable(), bytes(100_000)])))

    def omit(self, path):
        if is_first_run(path):
            self.sink.add.remote(0)

    def add_a_call(self, path):
        if not is_first_run(path):
            self.sink.add.remote(0)

    def die_after_a_call(self, path):
        self.sink.add.remote(unreplayable())
        if is_first_run(path):
            crash()

    def die_after_a_put(self, path):
        kept = upwell.put(unreplayable())
        if is_first_run(path):
            crash()
        return upwell.get(kept)

    def poison(self):
        self.sink.add.remote(time.time_ns())
        crash()

    def all_places(self):
        return self.places


def is_first_run(path):
    return attempt(path) == 1


def divergences(testbed):
    return [text for text in testbed.warnings() if "was run again" in text]


@pytest.mark.parametrize(
    ("method", "difference"),
    [
        ("reply", "its reply was different"),
        ("forward", "its call number 1, to add, was different"),
        ("forward_large", "a large argument of its call number 1, to add, was different"),
        ("omit", r"it left out 1 call\(s\), the first of them to add"),
        ("add_a_call", "it made a call to add that it had not made before"),
    ],
)
def test_an_actor_whose_replay_differs_fails_naming_the_call_and_the_cure(testbed, tmp_path, method, difference):
    sink = Sink.remote()
    fickle = Fickle.remote(sink)
    upwell.get(getattr(fickle, method).remote(tmp_path / "ran"))
    before = upwell.get(sink.all.remote())
    upwell.kill(fickle, no_restart=False)
    with pytest.raises(
        ActorDiedError, match=rf"Fickle\.{method} was run again.*{difference}.*give the class checkpoint="
    ):
        upwell.get(fickle.all_places.remote())
    assert upwell.get(sink.all.remote()) == before
    assert len(divergences(testbed)) == 1


def test_an_open_call_that_differs_raises_and_its_actor_lives(testbed, tmp_path):
    fickle = Fickle.remote(sink := Sink.remote())
    with pytest.raises(NondeterminismError, match=r"Fickle.die_after_a_call was run again.*call number 1, to add"):
        upwell.get(fickle.die_after_a_call.remote(tmp_path / "ran"))
    assert upwell.get(fickle.all_places.remote()) == []
    upwell.kill(fickle, no_restart=False)
    assert upwell.get(fickle.all_places.remote()) == []
    assert len(upwell.get(sink.all.remote())) == len(divergences(testbed)) == 1


def test_a_constructor_that_differs_ends_its_actor(testbed, tmp_path):
    @upwell.remote
    class Member:
        def __init__(self, sink):
            self.name = unreplayable()
            upwell.get(sink.add.remote(self.name))
            if is_first_run(tmp_path / "ran"):
                crash()

        def own_name(self):
            return self.name

    with pytest.raises(ActorDiedError, match=r"Member.__init__ was run again.*call number 1, to add"):
        upwell.get(Member.remote(sink := Sink.remote()).own_name.remote())
    assert len(upwell.get(sink.all.remote())) == len(divergences(testbed)) == 1


@pytest.mark.parametrize("is_seen", [False, True])
def test_a_concurrent_actors_open_call_that_differs_raises(testbed, tmp_path, is_seen):
    @upwell.remote(max_concurrency=2, checkpoint="pickle")
    class Member:
        name = None

        def join(self, sink):
            self.name = unreplayable()
            upwell.get(sink.add.remote(self.name))
            pause_once(tmp_path)
            return self.name

        def has_name(self):
            return self.name is not None

    joined = (member := Member.remote()).join.remote(sink := Sink.remote())
    until((tmp_path / "pid").is_symlink)
    assert not is_seen or upwell.get(member.has_name.remote())
    kill_paused(tmp_path)
    with pytest.raises(NondeterminismError, match=r"Member.join was run again.*call number 1, to add"):
        upwell.get(joined)
    with pytest.raises(ActorDiedError) if is_seen else contextlib.nullcontext():
        assert not upwell.get(member.has_name.remote())
    assert len(upwell.get(sink.all.remote())) == 1 and divergences(testbed)


@pytest.mark.parametrize("options", [{"on_divergence": "warn"}, {"num_gpus": 1}])
def test_an_open_call_that_goes_on_repeats_no_call(idle_testbed, tmp_path, options):
    (testbed := idle_testbed).start(flags=["--gpus", 1])
    sink = Sink.remote()
    upwell.get(Fickle.options(**options).remote(sink).die_after_a_call.remote(tmp_path / "ran"))
    assert len(upwell.get(sink.all.remote())) == len(divergences(testbed)) == 1


@pytest.mark.parametrize("after_crash", [1, 3])
def test_an_open_call_that_has_differed_is_never_replayed(testbed, tmp_path, after_crash):
    @upwell.remote(on_divergence="warn")
    class Feeder:
        def feed(self, sink):
            return feed._function(sink, tmp_path / "ran", after_crash)

        def ping(self):
            return "alive"

    feeder = Feeder.remote()
    upwell.get(feeder.feed.remote(Sink.remote()))
    upwell.kill(feeder, no_restart=False)
    assert upwell.get(feeder.ping.remote()) == "alive" and len(divergences(testbed)) == 1


def test_a_poisonous_call_fails_without_its_actor_and_repeats_no_call(testbed):
    fickle = Fickle.remote(sink := Sink.remote())
    with pytest.raises(ActorUnavailableError):
        upwell.get(fickle.poison.remote())
    assert upwell.get(fickle.all_places.remote()) == []
    assert len(upwell.get(sink.all.remote())) == 1
    assert divergences(testbed) == []


def test_an_open_call_that_had_called_nobody_may_go_another_way(testbed, tmp_path):
    upwell.get(Fickle.remote(None).die_after_a_put.remote(tmp_path / "ran"))
    assert divergences(testbed) == []


@pytest.mark.parametrize(
    ("own", "programs"), [({"on_divergence": "warn"}, {}), ({}, {"on_divergence": "warn"}), ({"num_gpus": 1}, {})]
)
def test_an_actor_may_go_on_with_a_warning_and_repeats_no_call(idle_testbed, capfd, own, programs):
    idle_testbed.start(flags=["--gpus", 1], **programs)
    sink = Sink.remote()
    fickle = Fickle.options(**own).remote(sink)
    upwell.get([fickle.forward.remote(None), fickle.forward_large.remote(None), fickle.reply.remote(None)])
    idle_testbed.kill_node_of("Fickle")
    assert upwell.get(fickle.all_places.remote()) == [1, 2]
    assert len(upwell.get(sink.all.remote())) == 2
    assert len(divergences(idle_testbed)) == 1
    upwell.shutdown()  # A thread does the printing.
    assert capfd.readouterr().err.count("Fickle.forward was run again") == 1


@pytest.mark.parametrize("opens_device", [False, True])
def test_a_replay_on_a_gpu_is_named_even_if_no_reply_differs(idle_testbed, opens_device):
    @upwell.remote(num_gpus=1)
    class Trainer:
        def __init__(self):
            self.never_saved = (_ for _ in ())

        def step(self):
            from upwell._worker.effects import gpus

            gpus._DEVICE_FILES = ("/dev/zero",)  # It stands in for a GPU.
            if opens_device:
                ctypes.CDLL(None).open(b"/dev/zero", 0)

    idle_testbed.start(flags=["--gpus", 1])
    trainer = Trainer.remote()
    upwell.get([trainer.step.remote() for _ in range(2)])
    upwell.kill(trainer, no_restart=False)
    upwell.get(trainer.step.remote())
    assert sum("again on a GPU" in text for text in idle_testbed.warnings()) == opens_device


@upwell.remote
def feed(sink, path, after_crash=3):
    is_first = is_first_run(path)
    items = ["steady", unreplayable(), unreplayable()]
    upwell.get([sink.add.remote(item) for item in (items if is_first else items[:after_crash])])
    return crash() if is_first else "done"


@pytest.mark.parametrize(
    ("after_crash", "difference"), [(3, "its call number 2, to add, was different"), (1, "left out 2")]
)
def test_a_task_that_goes_on_repeats_no_call_and_its_driver_is_told(testbed, tmp_path, capfd, after_crash, difference):
    sink = Sink.remote()
    assert upwell.get(feed.options(on_divergence="warn").remote(sink, tmp_path / "ran", after_crash)) == "done"
    (warning,) = divergences(testbed)
    assert len(upwell.get(sink.all.remote())) == 3
    upwell.shutdown()  # A thread does the printing.
    assert warning in capfd.readouterr().err and difference in warning


def test_calls_in_another_order_each_get_their_own_reply(testbed, tmp_path):
    @upwell.remote(on_divergence="warn")
    def pay(sink, path):
        is_first = is_first_run(path)
        receipts = {item: upwell.get(sink.add.remote(item)) for item in ("abc" if is_first else "cdaeb")}
        return crash() if is_first else receipts

    sink = Sink.remote()
    assert upwell.get(pay.remote(sink, tmp_path / "ran")) == {"a": 1, "b": 2, "c": 3, "d": 4, "e": 5}
    assert upwell.get(sink.all.remote()) == list("abcde")
    assert divergences(testbed) == []


@pytest.mark.parametrize("keys", [[0, 1, 2, 3], ["north", "south", "east", "west"]])
def test_a_replay_that_asks_for_more_from_the_same_line_is_given_no_other_reply(testbed, tmp_path, keys):
    @upwell.remote
    def fill(sink, path):
        is_first = is_first_run(path)
        places = {key: upwell.get(sink.add.remote(key)) for key in keys[2 if is_first else 0 :]}
        return crash() if is_first else places

    sink = Sink.remote()
    with pytest.raises(NondeterminismError, match="its call number 1, to add, was different"):
        upwell.get(fill.remote(sink, tmp_path / "ran"))
    assert upwell.get(sink.all.remote()) == keys[2:] and len(divergences(testbed)) == 1


def test_a_replay_may_make_its_calls_in_another_order(testbed, tmp_path):
    @upwell.remote
    def pay(sink, path):
        is_first = is_first_run(path)
        receipts = {item: upwell.get(sink.add.remote(item)) for item in ("abc" if is_first else "cabd")}
        return crash() if is_first else receipts

    assert upwell.get(pay.remote(Sink.remote(), tmp_path / "ran")) == {"a": 1, "b": 2, "c": 3, "d": 4}


def test_code_that_resumes_from_its_own_marker_makes_its_later_calls(testbed, tmp_path):
    @upwell.remote
    def train(sink, progress):
        first = int(progress.read_text()) if progress.exists() else 0
        for step in range(first, 6):
            upwell.get(sink.add.remote(step))
            if step == 2:
                progress.write_text("3")
                os._exit(1)

    upwell.get(train.remote(sink := Sink.remote(), tmp_path / "progress"))
    assert upwell.get(sink.all.remote()) == list(range(6)) and len(divergences(testbed)) == 1


def test_code_that_finds_its_marker_does_not_make_a_call_again_with_another_draw(testbed, tmp_path):
    @upwell.remote
    def enter(sink, marker):
        if is_first := not marker.exists():
            marker.touch()
        concurrent.futures.ThreadPoolExecutor().submit(int).result()  # So it has no savepoint to hide its marker.
        ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(8), 8)
        upwell.get(sink.add.remote(key.raw))
        return os._exit(1) if is_first else key.raw

    sink = Sink.remote()
    with pytest.raises(NondeterminismError):
        upwell.get(enter.remote(sink, tmp_path / "marker"))
    assert len(upwell.get(sink.all.remote())) == len(divergences(testbed)) == 1


@pytest.mark.skipif(sys.version_info < (3, 11), reason="asyncio has no timeout_at")
def test_a_deadline_for_an_event_loop_is_not_past_in_a_replay(testbed, tmp_path):
    async def time_left():
        async with asyncio.timeout_at(time.monotonic() + 100) as timeout:
            return timeout.when() - asyncio.get_running_loop().time()

    @upwell.remote
    def ask(sink, path):
        left_s = asyncio.run(time_left())
        upwell.get(sink.add.remote("asked"))
        if is_first_run(path):
            time.sleep(5)
            crash()
        return left_s

    assert upwell.get(ask.remote(Sink.remote(), tmp_path / "ran")) > 95


def test_a_pools_results_come_in_the_order_in_which_they_came(testbed, tmp_path):
    @upwell.remote
    def collect(sink, path):
        is_first, gates = is_first_run(path), [threading.Event() for _ in range(4)]
        order = [3, 1, 0, 2] if is_first else [0, 1, 2, 3]
        with multiprocessing.pool.ThreadPool(4) as pool:
            results, seen = pool.imap_unordered(lambda place: gates[place].wait() and place, range(4)), []
            for place in order:
                gates[place].set()
                seen += [next(results)] if is_first else []
            seen += results
        upwell.get(sink.add.remote(seen))
        return crash() if is_first else seen

    assert upwell.get(collect.remote(Sink.remote(), tmp_path / "ran")) == [3, 1, 0, 2]


def test_none_has_one_hash_in_every_worker_and_is_still_found_where_it_was(testbed):
    @upwell.remote
    def look():
        tracked = gc.get_objects()
        tables = [it for it in (*tracked, *gc.get_referents(*tracked)) if type(it) in (dict, set, frozenset)]
        keys = [(table, key) for table in tables for key in list(table) if key is None or type(key) is tuple]
        return hash(None), [key for table, key in keys if key not in table]

    assert upwell.get(look.remote()) == (0xFCA86420, [])


@pytest.mark.parametrize("kind", ["plain", "slots", "error"])
def test_a_set_of_objects_is_walked_in_the_same_order(testbed, tmp_path, kind):
    @upwell.remote
    def walk(sink, path):
        bases, members = {"plain": ((), {}), "slots": ((), {"__slots__": ["x"]}), "error": ((Exception,), {})}[kind]
        cls, is_first = type("Item", bases, members), is_first_run(path)
        padding = [cls() for _ in range(7 if is_first else 1000)][::3]  # So that their addresses differ.
        items = [cls() for _ in range(100)]
        order = [items.index(item) for item in set(items)]
        upwell.get(sink.add.remote(order))
        return crash() if is_first and padding else order

    sink = Sink.remote()
    assert [upwell.get(walk.remote(sink, tmp_path / "ran"))] == upwell.get(sink.all.remote())


@pytest.mark.parametrize("options", [{}, {"on_divergence": "fail"}])
@pytest.mark.parametrize(("after_crash", "difference"), [(3, "call number 2, to add"), (1, "left out 2")])
def test_a_task_that_differs_raises_before_anything_is_repeated(testbed, tmp_path, options, after_crash, difference):
    sink = Sink.remote()
    with pytest.raises(NondeterminismError, match=rf'feed was run again.*{difference}.*on_divergence="warn"'):
        upwell.get(feed.options(**options).remote(sink, tmp_path / "ran", after_crash))
    assert len(upwell.get(sink.all.remote())) == 3
    assert len(divergences(testbed)) == 1


@pytest.mark.parametrize("kill", ["kill_node_of", "kill_worker_of"])
def test_a_task_that_is_saved_with_every_output_goes_on_with_what_it_had_sent(testbed, tmp_path, kill):
    @upwell.remote(checkpoint="every_output")
    def send(sink):
        items = [unreplayable() for _ in range(3)]
        upwell.get([sink.add.remote(item) for item in items])
        if is_first_run(tmp_path / "ran"):
            until((tmp_path / "go").exists)
        return items

    sent = send.remote(sink := Sink.remote())
    until((tmp_path / "ran").exists)
    getattr(testbed, kill)("send")
    (tmp_path / "go").touch()
    assert upwell.get(sent) == upwell.get(sink.all.remote())


def test_a_piece_of_a_pools_work_that_differs_repeats_no_call(testbed, tmp_path):
    @upwell.remote
    def feed_from_pool(sink, path):
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            list(pool.map(lambda item: upwell.get(sink.add.remote(item or unreplayable())), [1, None, 2]))
        return crash() if is_first_run(path) else "done"

    for on_divergence in "warn", "fail":
        sink = Sink.remote()
        feeding = feed_from_pool.options(on_divergence=on_divergence).remote(sink, tmp_path / on_divergence)
        assert upwell.get(feeding) == "done"
        assert len(upwell.get(sink.all.remote())) == 3
    assert not divergences(testbed)


@upwell.remote(num_cpus=0)
class Learner:
    def __init__(self, run):
        self.run = run

    def which_run(self):
        return self.run


@pytest.mark.parametrize("kill", ["kill_node_of", "kill_worker_of"])
def test_a_rerun_that_differs_is_given_the_actors_and_the_group_that_the_first_run_made(idle_testbed, tmp_path, kill):
    @upwell.remote(on_divergence="warn")
    def experiment(path):
        run = unreplayable()
        named = Learner.options(name="learner", lifetime="detached").remote(run)
        shared = Learner.options(name="shared", get_if_exists=True).remote(run)
        group = upwell.util.placement_group([{"seat": 1}])
        seated = [Learner.options(resources={"seat": 1}, num_cpus=0).remote(run) for _ in range(2)]
        runs = upwell.get([it.which_run.remote() for it in [shared, named, *seated]])
        upwell.get(group.ready())
        if is_first_run(path):
            until(lambda: False)
        return len(set(runs)), run in runs, upwell.get(upwell.get_actor("learner").which_run.remote()) in runs

    idle_testbed.start(4, flags=["--resources", '{"seat": 1}'])
    result = experiment.remote(tmp_path / "ran")
    until((tmp_path / "ran").exists)
    getattr(idle_testbed, kill)("experiment")
    assert upwell.get(result) == (1, False, True)
    assert len(divergences(idle_testbed)) == 1


@pytest.mark.parametrize("on_divergence", ["", "warn"])
def test_a_submitted_script_fails_or_goes_on_and_whoever_waits_is_told(testbed, tmp_path, monkeypatch, on_divergence):
    monkeypatch.setenv("UPWELL_ON_DIVERGENCE", on_divergence)
    script = tmp_path / "script.py"
    script.write_text(f"""
import ctypes, os, ray, time
libc = ctypes.CDLL(None)
ray.get(ray.remote(abs).remote(time.time_ns.__wrapped__()))
if libc.mkdir({bytes(tmp_path / "ran")!r}, 0o700) == 0:
    os.kill(os.getpid(), 9)
print("done")
""")
    job = testbed.cluster.command("submit", script).strip()
    waited = subprocess.run(testbed.cluster.command_line("wait", job), capture_output=True, text=True, check=False)
    if on_divergence:
        assert (waited.returncode, waited.stdout) == (0, "done\n")
        assert waited.stderr.count("upwell: warning: ") == 1 and "the first of them to abs" in waited.stderr
    else:
        assert (waited.returncode, waited.stdout) == (1, "") and "number 1, to abs, was different" in waited.stderr


def test_a_call_with_a_long_key_is_not_given_the_reply_to_another(testbed, tmp_path):
    @upwell.remote
    def load(path):
        is_first = is_first_run(path)
        for key in ["a key that only a cold cache asks for", "a key that every run asks for"][is_first:]:
            assert upwell.get(mirror.echo.remote(key)) == key
        return crash() if is_first else "loaded"

    mirror = upwell.remote(type("Mirror", (), {"echo": lambda _, key: key})).remote()
    with pytest.raises(NondeterminismError, match="its call number 1, to echo, was different"):
        upwell.get(load.remote(tmp_path / "ran"))
    assert len(divergences(testbed)) == 1


def test_an_error_of_a_noisy_tasks_own_repeats_no_call(testbed, tmp_path):
    @upwell.remote(on_divergence="warn")
    def report(sink, path):
        upwell.get(sink.add.remote(unreplayable()))
        return crash() if is_first_run(path) else 1 / 0

    with pytest.raises(ZeroDivisionError):
        upwell.get(report.remote(sink := Sink.remote(), tmp_path / "ran"))
    assert len(upwell.get(sink.all.remote())) == len(divergences(testbed)) == 1


@pytest.mark.parametrize("caller", ["task", "method"])
@pytest.mark.parametrize("way", ["call", "argument", "capture", "name"])
@pytest.mark.parametrize("policy", [None, "warn"])
def test_a_short_code_that_is_noise_makes_no_call_new_even_by_way_of_a_child(testbed, tmp_path, caller, way, policy):
    sink = Sink.options(name="sink").remote()
    given = upwell.remote(lambda sink, code: upwell.get(sink.add.remote(code)))
    send = {
        "call": lambda code: sink.add.remote(code),
        "argument": lambda code: given.remote(sink, code),
        "capture": upwell.remote(lambda code: upwell.get(sink.add.remote(code))).remote,
        "name": upwell.remote(lambda code: upwell.get(upwell.get_actor("sink").add.remote(code))).remote,
    }[way]

    def issue(*_):
        is_first = is_first_run(tmp_path / "ran")
        places = [upwell.get(send(unreplayable().hex()[:12])) for _ in range(3 if is_first else 6)]
        return crash() if is_first else places

    remote = upwell.remote(on_divergence=policy)
    issuer = remote(type("Issuer", (), {"issue": issue})).remote()
    issued = (remote(issue) if caller == "task" else issuer.issue).remote()
    with contextlib.nullcontext() if policy else pytest.raises(NondeterminismError):
        assert upwell.get(issued) == [1, 2, 3, 4, 5, 6]
    assert len(upwell.get(sink.all.remote())) == (6 if policy else 3) and len(divergences(testbed)) == 1


@pytest.mark.parametrize(
    ("before", "after", "read"),
    [("abc", "dbeafc", "abcdfe"), ("abc", "uvwxyz", "abcxyz"), ("aab", "xabaab", "aabaab")],
    ids=["another order", "other values", "readings"],
)
@pytest.mark.parametrize("size", [1, 100_000])
def test_a_stream_has_each_item_once_in_whatever_order_a_rerun_yields(testbed, tmp_path, before, after, read, size):
    @upwell.remote(on_divergence="warn")
    def deal():
        is_first = is_first_run(tmp_path / "ran")
        yield from (card * size for card in (before if is_first else after))
        if is_first:
            until((tmp_path / "read").exists)
            crash()

    stream = deal.remote()
    cards = [upwell.get(next(stream)) for _ in before]
    (tmp_path / "read").touch()
    assert cards + [upwell.get(ref) for ref in stream] == [card * size for card in read]
    assert len(divergences(testbed)) == 1


def test_a_constructor_may_send_a_pid_by_a_function_that_was_pickled(testbed, tmp_path):
    from os import getpid

    @upwell.remote
    class Member:
        def __init__(self, sink):
            self.pid = getpid()
            upwell.get(sink.add.remote(self.pid))
            if is_first_run(tmp_path / "ran"):
                crash()

        def own_pid(self):
            return self.pid

    pid = upwell.get(Member.remote(sink := Sink.remote()).own_pid.remote())
    assert upwell.get(sink.all.remote()) == [pid]
