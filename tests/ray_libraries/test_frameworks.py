"""verl's worker group and `ray.util.collective`, on CPUs, each through the death of a node."""

import os
import subprocess
from pathlib import Path

import pytest

from benchmarks.ray_libraries.running import variables
from support import PATIENCE_S, UPWELL, write_files
from upwell._as_ray.installed import NEWEST

VERL = Path(__file__).parents[2] / "build/verl"

WORKER_GROUP = """
    import ray, torch
    from verl import DataProto
    from verl.single_controller.base import Worker
    from verl.single_controller.base.decorator import Dispatch, register
    from verl.single_controller.ray import RayClassWithInitArgs, RayWorkerGroup, ResourcePoolManager, RayResourcePool

    @ray.remote
    class Trainer(Worker):
        steps = 0

        @register(Dispatch.DP_COMPUTE_PROTO)
        def step(self, data):
            self.steps += 1
            return DataProto.from_dict({"y": data.batch["x"] * self.steps + 100 * self.rank})

        @register(Dispatch.ONE_TO_ALL)
        def node(self):
            return ray.get_runtime_context().get_node_id()

    ray.init()
    ResourcePoolManager({}, {}).create_resource_pool()
    pool = RayResourcePool([1, 1], use_gpu=False, max_colocate_count=1)
    group = RayWorkerGroup(pool, RayClassWithInitArgs(Trainer), device_name="cpu")
    data = DataProto.from_dict({"x": torch.arange(4)})
    assert group.step(data).batch["y"].tolist() == [0, 1, 102, 103]
    input(f"{group.node()[1]}\\n")
    assert group.step(data).batch["y"].tolist() == [0, 2, 104, 106]
    assert all(map(group._is_worker_alive, group.workers))
"""

COLLECTIVE = """
    import sys, ray, torch
    import ray.util.collective as collective

    @ray.remote(num_cpus=1)
    class Member:
        total = 0

        def join(self, rank):
            collective.init_collective_group(2, rank, "gloo")

        def add(self, number):
            tensor = torch.tensor([number])
            collective.allreduce(tensor)
            self.total += tensor.item()
            return self.total

        def node(self):
            return ray.get_runtime_context().get_node_id()

    ray.init()
    members = [Member.remote() for _ in range(2)]
    if sys.argv[1] == "declared":
        collective.create_collective_group(members, 2, [0, 1], "gloo")
    else:
        ray.get([member.join.remote(rank) for rank, member in enumerate(members)])
    for step in range(1, 7):
        assert ray.get([member.add.remote(rank + 1) for rank, member in enumerate(members)]) == [3 * step] * 2
        if step == 3:
            input(f"{ray.get(members[int(sys.argv[2])].node.remote())}\\n")
"""


@pytest.mark.timeout(400)
@pytest.mark.parametrize("words", ["group.py", "sums.py joined 0", "sums.py declared 1"])
def test_it_goes_on_with_its_state_after_a_member_has_lost_its_node(own_cluster, tmp_path, words):
    own_cluster.up(4, 1)
    write_files(tmp_path, {"group.py": WORKER_GROUP, "sums.py": COLLECTIVE})
    environment = variables("{}.{}.0".format(*NEWEST))
    environment["PYTHONPATH"] += f"{os.pathsep}{VERL}"
    command = [*UPWELL, "run", "--dir", own_cluster.directory, *words.split()]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=tmp_path, env=environment, **pipes) as program:
        try:
            own_cluster.kill(next(line.strip() for line in program.stdout if len(line.strip()) == 8))
            program.communicate("\n", timeout=3 * PATIENCE_S)
        finally:
            program.kill()
    assert program.returncode == 0
