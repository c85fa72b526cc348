"""GPUs are logical, so these need none."""

import asyncio
import importlib
import os
import threading
import time

import pytest

import upwell
from support import Counter, is_running, unreplayable, until
from upwell import get, remote
from upwell.cluster_utils import Cluster
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

pytestmark = pytest.mark.usefixtures("disconnected")


@pytest.fixture(autouse=True)
def _no_ambient_devices(monkeypatch):
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)


def devices(*_actor):
    return upwell.get_gpu_ids(), os.environ.get("CUDA_VISIBLE_DEVICES")


def test_fractions_share_a_gpu_and_wholes_do_not():
    upwell.init(num_cpus=4, num_gpus=3)
    actors = []
    for amount, expected in [(0.5, ([0], "0")), (2, ([1, 2], "1,2")), (0.5, ([0], "0"))]:
        actors.append(Counter.options(num_gpus=amount).remote())
        assert get(actors[-1].__ray_call__.remote(devices)) == expected
    assert get(remote(devices).remote()) == ([], None)


def test_a_restored_actor_has_its_gpu_among_those_that_the_node_sees(monkeypatch):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "5,7")
    upwell.init(num_cpus=2)
    first, second = (Counter.options(num_gpus=1, checkpoint="every_call").remote() for _ in range(2))
    get([first.add.remote(), second.add.remote()])
    upwell.kill(second, no_restart=False)
    assert get([actor.__ray_call__.remote(devices) for actor in (first, second)]) == [(["5"], "5"), (["7"], "7")]


def test_a_task_with_a_gpu_has_a_process_that_does_nothing_else():
    upwell.init(num_cpus=2, num_gpus=1)
    pid = remote(lambda: os.getpid())
    others = get([pid.remote() for _ in range(20)])
    own = get([pid.options(num_gpus=0.5).remote() for _ in range(6)])
    assert len(set(own) - set(others)) == 6
    until(lambda: not any(map(is_running, own)))
    assert get(remote(num_gpus=1)(devices).remote()) == ([0], "0")


def test_a_task_with_max_calls_keeps_its_worker_for_the_same_gpu_and_for_no_other_task():
    upwell.init(num_cpus=2, num_gpus=2)
    where = remote(num_gpus=1)(lambda: (os.getpid(), devices()[1]))
    kept = set(get([where.options(max_calls=0).remote() for _ in range(40)]))
    assert sorted(device for _, device in kept) == ["0", "1"] and len({pid for pid, _ in kept}) == 2
    assert kept.isdisjoint(get([where.remote() for _ in range(4)]))


def test_no_call_of_an_actor_with_a_gpu_is_left_to_a_replay():
    @remote(num_gpus=1)
    class Sums:
        total = b""

        def step(self):
            self.total += unreplayable()

        def read(self):
            return self.total

    upwell.init(num_cpus=2, num_gpus=1)
    sums = Sums.remote()
    get([sums.step.remote() for _ in range(3)])
    before = get(sums.read.remote())
    upwell.kill(sums, no_restart=False)
    assert get(sums.read.remote()) == before


@pytest.mark.parametrize("kind", ["async", "threads"])
def test_nor_are_calls_that_overlap_once_the_last_has_ended_though_it_was_the_first_to_begin(kind):
    class Threaded:
        def __init__(self):
            self.parts, self.has_more = [], threading.Event()

        def first(self):
            self.has_more.wait()
            self.parts.append(unreplayable())
            return self.parts

        def second(self):
            self.parts.append(unreplayable())

        def release(self):
            self.has_more.set()

        def read(self):
            return self.parts

    class Async(Threaded):
        async def first(self):
            while not self.has_more.is_set():
                await asyncio.sleep(0.01)
            return super().first()

    upwell.init(num_cpus=2, num_gpus=1)
    sums = remote(num_gpus=1, max_concurrency=2)(Async if kind == "async" else Threaded).remote()
    first = sums.first.remote()
    for _ in range(3):
        get(sums.second.remote())
    before, _ = get([first, sums.release.remote()])
    assert len(before) == 4
    upwell.kill(sums, no_restart=False)
    assert get(sums.read.remote()) == before


def test_an_async_actor_with_a_gpu_that_stops_being_picklable_is_replayed_with_its_inputs():
    @remote(num_gpus=1)
    class Clock:
        async def read(self):
            self.never_saved = (_ for _ in ())
            self.times = [*getattr(self, "times", []), time.time()]
            return self.times

    upwell.init(num_cpus=2, num_gpus=1)
    clock = Clock.remote()
    before = [get(clock.read.remote()) for _ in range(3)][-1]
    upwell.kill(clock, no_restart=False)
    assert get(clock.read.remote())[:3] == before


def test_nor_is_any_call_of_one_that_has_opened_a_gpu_without_reserving_it():
    @remote
    class Sums:
        total = b""

        def step(self):
            from upwell._worker.effects import gpus

            gpus._DEVICE_FILES, gpus.are_present = ("/dev/zero",), True  # It stands in for a GPU.
            with upwell.unrecorded():
                os.open("/dev/zero", os.O_RDONLY)
            self.total += unreplayable()

        def read(self):
            return self.total

    upwell.init(num_cpus=2)
    sums = Sums.remote()
    get([sums.step.remote() for _ in range(3)])
    before = get(sums.read.remote())
    upwell.kill(sums, no_restart=False)
    assert get(sums.read.remote()) == before


@pytest.fixture
def two_devices(tmp_path):
    """Their module stands in for CUDA. Work that is `queued` is done only when the second is waited for."""
    (tmp_path / "two_devices.py").write_text(
        "import torch\n"
        "queued = []\n"
        "class Event:\n"
        "    device = None\n"
        "    def __init__(self, enable_timing=False): self.handle = (_ for _ in ())\n"
        "    def record(self, stream): self.device = stream\n"
        "    def synchronize(self): pass\n"
        "vars(torch.cuda).update(\n"
        "    is_initialized=lambda: True, init=lambda: None, device_count=lambda: 2, manual_seed_all=lambda _: None,\n"
        "    get_rng_state_all=lambda: [b'', b''], set_rng_state_all=lambda _: None,\n"
        "    set_device=lambda it: setattr(torch.cuda, 'current_device', lambda: it), current_device=lambda: 0,\n"
        "    synchronize=lambda _: queued and queued.pop()(), Event=Event, default_stream=lambda it: it,\n"
        ")\n"
        "torch._C._cuda_hasPrimaryContext = lambda device: device == 1\n"
    )
    upwell.init(num_cpus=2, num_gpus=2, runtime_env={"env_vars": {"PYTHONPATH": str(tmp_path)}})


def test_a_pickle_waits_for_a_copy_from_the_gpu_and_holds_its_event(two_devices):
    @remote(num_gpus=2)
    class Learner:
        def __init__(self):
            self.library = importlib.import_module("two_devices")
            self.copy, self.copied = self.library.torch.zeros(1), self.library.torch.cuda.Event()

        def begin_copy(self):
            value = unreplayable()[0] + 1
            self.library.queued.append(lambda: self.copy.fill_(value))
            self.copied.record(1)
            return value

        def read(self):
            return self.copy.item(), self.copied.device

    learner = Learner.remote()
    value = get(learner.begin_copy.remote())
    upwell.kill(learner, no_restart=False)
    assert get(learner.read.remote()) == (value, 1)


def test_a_restored_actor_computes_on_the_device_that_it_had_chosen(two_devices):
    @remote(num_gpus=2)
    class Learner:
        def __init__(self):
            self.library = importlib.import_module("two_devices")
            self.library.torch.cuda.set_device(1)

        def device(self):
            return self.library.torch.cuda.current_device()

    learner = Learner.remote()
    assert get(learner.device.remote()) == 1
    upwell.kill(learner, no_restart=False)
    assert get(learner.device.remote()) == 1


@pytest.mark.parametrize("is_saveable", [True, False], ids=["checkpoint", "replay"])
@pytest.mark.parametrize("is_taken", [False, True], ids=["free", "taken"])
def test_a_recovered_actors_old_index_leads_to_a_device_of_its_own(is_saveable, is_taken):
    @remote(num_gpus=1, num_cpus=0, runtime_env={"env_vars": {"RAY_EXPERIMENTAL_NOSET_CUDA_VISIBLE_DEVICES": "1"}})
    class Learner:
        def __init__(self):
            self.index = upwell.get_gpu_ids()[0]
            self.never_saved = None if is_saveable else (_ for _ in ())

        def device(self):
            assert upwell.get_gpu_ids() == [self.index]
            return int(os.environ.get("CUDA_VISIBLE_DEVICES", "0,1").split(",")[self.index])

    def on(node):
        return Learner.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True))

    cluster = Cluster()
    try:
        _, doomed, spare = (cluster.add_node(num_gpus=gpus) for gpus in (0, 2, 2))
        upwell.init(address=cluster.address)
        learners = {}
        for node in doomed, spare:
            for index in 0, 1:
                learners[node is spare, index] = on(node).remote()
                get(learners[node is spare, index].__ray_ready__.remote())
        for place in [(False, 0), (True, 0)] + [(True, 1)] * (not is_taken):
            upwell.kill(learners.pop(place))
        until(lambda: upwell.available_resources().get("GPU") == 4 - len(learners))
        cluster.remove_node(doomed, allow_graceful=False)
        devices = get([learner.device.remote() for learner in learners.values()])
        assert devices == ([0, 1] if is_taken else [1])
    finally:
        upwell.shutdown()
        cluster.shutdown()
