import pathlib
import subprocess

import cloudpickle
import pytest

import support
from interception import matrix
from recovery import pauses
from recovery.conftest import folder, idle_testbed, testbed  # noqa: F401


@pytest.fixture(scope="session")
def library(tmp_path_factory):
    """The path of `native.c`, built."""
    path = tmp_path_factory.mktemp("net") / "native.so"
    source = pathlib.Path(__file__).with_name("native.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-fexceptions", "-O1", "-Wl,-z,now", source, "-o", path], check=True)
    return str(path)


@pytest.fixture
def matrix_by_value():
    for module in (modules := [matrix, pauses, support]):
        cloudpickle.register_pickle_by_value(module)
    yield
    for module in modules:
        cloudpickle.unregister_pickle_by_value(module)
