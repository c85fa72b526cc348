"""Runs an actor twice, once undisturbed and once restored from a checkpoint after every call."""

import sys

import cloudpickle
import pytest

import upwell
from recovery.testbed import warnings

STEPS = 3


@pytest.fixture
def as_a_script(request, on_cluster):
    """What the test's module defines travels by value."""
    cloudpickle.register_pickle_by_value(module := sys.modules[request.module.__name__])
    yield
    cloudpickle.unregister_pickle_by_value(module)


def replies_of(cls, *args, is_killed, checkpoint="pickle_every_call"):
    actor, replies = upwell.remote(checkpoint=checkpoint)(cls).remote(*args), []
    for _ in range(STEPS):
        replies.append(upwell.get(actor.step.remote()))
        if is_killed:
            upwell.kill(actor, no_restart=False)
    upwell.kill(actor)
    return replies


def assert_same_as_twin(cls, *args):
    assert replies_of(cls, *args, is_killed=True) == replies_of(cls, *args, is_killed=False)


def assert_checkpointed_exactly(cls, *args):
    assert_same_as_twin(cls, *args)
    assert warnings() == []
