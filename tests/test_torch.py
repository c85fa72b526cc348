"""PyTorch in tasks and actors."""

import os

import pytest
import torch

import upwell
from support import kill_node_of
from upwell.testing import ReplayDiverged, check_replay


class Learner:
    """It draws from the global generator, keeps gradients between calls, and has a view of its own weights."""

    def __init__(self, seed=None):
        if seed is not None:
            torch.manual_seed(seed)
        self.model = torch.nn.Sequential(torch.nn.Linear(4, 32), torch.nn.Dropout(0.2), torch.nn.Linear(32, 1))
        self.optimizer = torch.optim.Adam(self.model.parameters())
        self.first_row = self.model[0].weight.detach()[0]

    def accumulate(self):
        batch = torch.randn(16, 4)
        (self.model(batch) - batch.sum(1, keepdim=True)).square().mean().backward()

    def apply(self):
        self.optimizer.step()
        self.optimizer.zero_grad()
        return self.first_row.tolist()

    def keep_graph(self):
        self.output = self.model(torch.ones(4))


@pytest.mark.heavy
def test_an_unseeded_learner_is_restored_exactly(on_cluster):
    check_replay(Learner, [("accumulate",), ("accumulate",), ("apply",)] * 2, restores=3)
    check_replay(Learner, [("accumulate",), ("apply",)], restores=2)


def test_a_tensor_with_a_graph_is_not_silently_checkpointed_without_it(on_cluster):
    with pytest.raises(ReplayDiverged, match="detach"):
        check_replay(Learner, [("keep_graph",)] * 2)


def test_a_learner_whose_node_is_killed_learns_the_same(own_cluster):
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    here, there = Learner(seed=1), upwell.remote(Learner).remote(seed=1)
    for step in range(20):
        here.accumulate()
        there.accumulate.remote()
        if step == 10:
            kill_node_of(own_cluster, there)
        assert upwell.get(there.apply.remote()) == here.apply()


def test_an_actor_that_imports_torch_late_draws_the_same_again(on_cluster):
    class Late:
        def draw(self):
            return __import__("torch").rand(1).item()

    check_replay(Late, [("draw",)] * 2)


def test_forked_workers_draw_their_own_numbers_and_can_fork_loaders(on_cluster):
    @upwell.remote(num_cpus=2, max_calls=1)
    def load():
        batches = torch.utils.data.DataLoader(range(8), batch_size=4, num_workers=2)
        return os.getpid(), torch.rand(1).item(), torch.cat(list(batches)) @ torch.arange(8)

    pids, draws, sums = zip(*upwell.get([load.remote() for _ in range(2)]), strict=True)
    assert len(set(pids)) == len(set(draws)) == 2 and sums == (140, 140)


def test_a_parents_modes_do_not_reach_its_children(on_cluster):
    child = upwell.remote(deterministic=True)(lambda: torch.is_grad_enabled())

    @upwell.remote(deterministic=True)
    def parent():
        with torch.no_grad():
            return [upwell.get([child.remote() for _ in range(20)]) for _ in range(20)]

    assert all(map(all, upwell.get(parent.remote())))
