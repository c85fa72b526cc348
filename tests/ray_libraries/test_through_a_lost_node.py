"""Ray's own libraries, unchanged, each through the death of a node. `make bench-libraries` compares them with Ray."""

import pytest

from benchmarks.ray_libraries.running import check, run
from upwell._as_ray.installed import NEWEST

VERSION = "{}.{}.0".format(*NEWEST)


@pytest.mark.program(seconds=60)
@pytest.mark.timeout(660)
@pytest.mark.parametrize(
    ("program", "length"), [("ppo_under_tune", 3), ("torch_trainer", 6), ("ppo", 6), ("asha", 12), ("pbt", 12)]
)
def test_it_recovers_in_its_own_way_and_ends_right(program, length):
    check(program, length, run("upwell", VERSION, program, length, loses_node=True))
