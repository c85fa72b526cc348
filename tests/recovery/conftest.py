"""The fixture that every test of recovery uses."""

import pathlib
import sys

import cloudpickle
import pytest

import upwell
from recovery.testbed import Testbed


@pytest.fixture
def idle_testbed(request, own_cluster):
    """For tests that call `start()` themselves, to choose the cluster or the options of `init()`."""
    # What a test defines travels by value, as it would from a script.
    cloudpickle.register_pickle_by_value(module := sys.modules[request.module.__name__])
    testbed = Testbed(own_cluster)
    yield testbed
    cloudpickle.unregister_pickle_by_value(module)
    try:
        if upwell.is_initialized() and not testbed.has_shown_warnings:
            assert not (told := testbed.warnings()), f"a program that recovers exactly is warned of nothing: {told}"
    finally:
        upwell.shutdown()
        testbed.stop()


@pytest.fixture
def testbed(idle_testbed):
    """Three real nodes and this process as their driver. The test fails on a warning, unless it asks for them."""
    idle_testbed.start()
    return idle_testbed


@pytest.fixture
def folder(testbed):
    (path := pathlib.Path(testbed.cluster.directory, "files")).mkdir()
    return path
