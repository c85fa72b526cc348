"""GPUs are logical, so these need none."""

import os

import pytest

import upwell
from support import Counter, is_running, until
from upwell import get, remote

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
