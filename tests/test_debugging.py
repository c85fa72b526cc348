"""The mode that runs everything in one process, tracebacks, notebooks, and `testing.check_replay`."""

import asyncio
import os
import random
import re
import threading
import time

import gymnasium
import numpy as np
import pytest

import upwell
from support import Counter, echo, run_script, run_upwell
from upwell.exceptions import RayActorError, TaskCancelledError
from upwell.testing import ReplayDiverged, check_replay
from upwell.util.queue import Queue


@pytest.fixture
def local_mode():
    with upwell.init(local_mode=True, num_cpus=2):
        yield


@upwell.remote
def descend(depth):
    if depth == 0:
        raise KeyError("bottom")
    return upwell.get(descend.remote(depth - 1))


def test_a_breakpoint_in_a_nested_task_gives_a_prompt(tmp_path):
    (tmp_path / "program.py").write_text(
        "import ray\n"
        "@ray.remote\n"
        "def inner(secret):\n"
        "    breakpoint()\n"
        "    return secret\n"
        "print('result', ray.get(ray.remote(lambda: ray.get(inner.remote(41))).remote()))\n"
    )
    done = run_upwell("run", "--debug", tmp_path / "program.py", input="p secret + 1\nc\n")
    assert "(Pdb) 42" in done.stdout and "result 41" in done.stdout, done.stderr


def test_in_local_mode_values_and_errors_behave_as_on_a_cluster(local_mode):
    assert upwell.get(upwell.remote(os.getpid).remote()) == os.getpid()
    assert not upwell.get(echo.remote(upwell.put(np.ones(3)))).flags.writeable
    assert upwell.get(upwell.remote(num_returns=2)(lambda: (1, 2)).remote()) == [1, 2]
    assert upwell.get(list(upwell.remote(lambda: (yield from "ab")).remote())) == ["a", "b"]
    assert upwell.get(upwell.util.placement_group([{"CPU": 1}]).ready()).bundle_count == 1
    with pytest.raises(KeyError, match="bottom"):
        upwell.get(echo.remote(descend.remote(3)))


def test_in_local_mode_actors_have_names_order_and_an_end(local_mode):
    counter = Counter.options(name="counter").remote(10)
    assert upwell.get([upwell.get_actor("counter").add.remote() for _ in range(3)]) == [11, 12, 13]
    assert upwell.get(counter.__ray_call__.remote(lambda _: upwell.get_runtime_context().current_actor)) == counter
    assert upwell.get_runtime_context().get_actor_id() is None
    with pytest.raises(ValueError, match="already taken"):
        Counter.options(name="counter").remote()
    upwell.kill(counter)
    with pytest.raises(RayActorError):
        upwell.get(counter.add.remote())
    assert upwell.util.list_named_actors() == []


def test_in_local_mode_what_has_to_wait_lets_the_rest_go_on(local_mode):
    async def awaited(ref):
        return await ref

    queue, counter = Queue(), Counter.remote()
    taken = upwell.remote(lambda: queue.get()).remote()
    first, second, cancelled = counter.add.remote(taken), counter.add.remote(), echo.remote(taken)
    endless = upwell.remote(lambda: threading.Event().wait()).remote()
    assert upwell.wait([first, second, endless], timeout=0)[0] == []
    upwell.cancel(cancelled)
    queue.put(5)
    assert (upwell.get(first), asyncio.run(awaited(second))) == (5, 6)
    with pytest.raises(TaskCancelledError):
        upwell.get(cancelled)


def test_a_traceback_has_only_the_users_frames_through_tasks_and_every_kind_of_actor(on_cluster):
    class Plain:
        def relay(self, ref):
            return upwell.get(ref)

    class Async:
        async def relay(self, ref):
            return await ref[0]

    ref = descend.remote(3)
    for actor in upwell.remote(Plain), upwell.remote(max_concurrency=2)(Plain), upwell.remote(Async):
        ref = actor.remote().relay.remote([ref])
    with pytest.raises(KeyError) as raised:
        upwell.get(ref)
    frames = re.findall(r'File "(.*)", line \d+, in (\w+)', str(raised.value))
    assert frames == [(__file__, "relay")] * 3 + [(__file__, "descend")] * 4


def test_a_notebook_can_redefine_its_code_and_sees_its_lines_in_tracebacks(shared_cluster):
    cells = [
        f"import upwell; upwell.init({shared_cluster.address!r})",
        *(
            f"@upwell.remote\ndef f(): return {n}\n@upwell.remote\nclass A:\n    def m(self): return {n}\n"
            "print(upwell.get([f.remote(), A.remote().m.remote()]))"
            for n in (1, 2)
        ),
        "def helper(): return {}['absent']",
        "try: await upwell.remote(lambda: helper()).remote()\nexcept KeyError as error: print(error)",
    ]
    source = """
        import sys
        from IPython.core.interactiveshell import InteractiveShell
        for cell in sys.argv[1:]:
            InteractiveShell.instance().run_cell(cell).raise_error()
    """
    shown = run_script(source, *cells).stdout
    assert "[1, 1]\n[2, 2]\n" in shown and "def helper(): return {}['absent']" in shown


class Simulator:
    def __init__(self, name):
        self.environment = gymnasium.make(name)
        self.environment.reset(seed=1)

    def step(self, push):
        return self.environment.step(np.full(6, push + random.random() - np.random.random() + time.time() % 0.1))


class Careless:
    def __init__(self):
        self.stamp = None

    def tally(self):
        vars(re)["tally"] = vars(re).get("tally", 0) + 1  # No checkpoint holds a library's globals.
        return re.tally

    def look_at_clock(self):
        with upwell.unrecorded():
            self.stamp = time.time_ns()

    def obstruct(self):
        self.guard = (_ for _ in ())


def test_faithful_actors_pass_the_replay_check(on_cluster):
    check_replay(Counter, [("add", 2), ("add",), ("add", "a mistake")], args=[1])
    check_replay(Simulator, [("step", push / 10) for push in range(6)], args=["HalfCheetah-v5"], restores=2)


@pytest.mark.parametrize(
    ("method", "expected"),
    [("tally", (1, 1, "reply")), ("look_at_clock", (1, 1, "self.stamp")), ("obstruct", (1, None, ""))],
)
def test_the_replay_check_says_where_an_actor_diverges(on_cluster, method, expected):
    with pytest.raises(ReplayDiverged) as raised:
        check_replay(Careless, [(method,)] * 2)
    assert (raised.value.restored_after, raised.value.call, raised.value.what) == expected
