"""`ActorVectorEnv` against Gymnasium's `SyncVectorEnv`."""

import functools

import gymnasium
import numpy as np
import pytest
from gymnasium.utils.env_checker import data_equivalence
from gymnasium.vector import AutoresetMode, SyncVectorEnv

import upwell
from support import kill_node_of
from upwell.util.gymnasium import ActorVectorEnv

ENVIRONMENTS = 5


def pair(name, **options):
    makers = [functools.partial(gymnasium.make, name, max_episode_steps=30)] * ENVIRONMENTS
    ours, theirs = ActorVectorEnv(makers, num_actors=3, **options), SyncVectorEnv(makers, **options)
    assert (ours.observation_space, ours.action_space) == (theirs.observation_space, theirs.action_space)
    assert ours.metadata == theirs.metadata
    theirs.action_space.seed(0)
    assert_same(ours.reset(seed=7), theirs.reset(seed=7))
    return ours, theirs


def assert_same(ours, theirs):
    assert data_equivalence(ours, theirs, exact=True), (ours, theirs)


@pytest.mark.parametrize("mode", AutoresetMode)
@pytest.mark.parametrize("name", ["CartPole-v1", "Blackjack-v1", "Taxi-v4"])
def test_every_step_is_equal_in_every_way_of_resetting(on_cluster, name, mode):
    ours, theirs = pair(name, autoreset_mode=mode)
    for _ in range(70):
        actions = theirs.action_space.sample()
        _, _, terminated, truncated, _ = expected = theirs.step(actions)
        assert_same(ours.step(actions), expected)
        if mode == AutoresetMode.DISABLED and (ended := terminated | truncated).any():
            assert_same(ours.reset(options={"reset_mask": ended}), theirs.reset(options={"reset_mask": ended}))
    ours.close()


def test_attributes_are_read_and_set_in_every_environment(on_cluster):
    ours, _ = pair("CartPole-v1")
    ours.set_attr("gravity", [1, 2, 3, 4, 5])
    assert (ours.get_attr("gravity"), ours.np_random_seed) == ((1, 2, 3, 4, 5), (7, 8, 9, 10, 11))


def test_every_step_of_mujoco_is_equal_although_a_node_is_killed_in_one(own_cluster):
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    ours, theirs = pair("Hopper-v5")
    for step in range(120):
        actions = theirs.action_space.sample().astype(np.float64) / 3
        ours.step_async(actions)
        if step == 50:
            kill_node_of(own_cluster, ours.actors[1])
        assert_same(ours.step_wait(), theirs.step(actions))


def test_an_environment_that_was_never_seeded_is_recovered_as_it_was(on_cluster):
    ours = ActorVectorEnv([functools.partial(gymnasium.make, "CartPole-v1")])
    observations, _ = ours.reset()
    upwell.kill(ours.actors[0], no_restart=False)
    assert np.array_equal(np.float32(ours.get_attr("state")), observations)
