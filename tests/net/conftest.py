import pathlib
import subprocess

import pytest

from recovery.conftest import folder, idle_testbed, testbed  # noqa: F401


@pytest.fixture(scope="session")
def library(tmp_path_factory):
    """The path of `native.c`, built."""
    path = tmp_path_factory.mktemp("net") / "native.so"
    source = pathlib.Path(__file__).with_name("native.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-fexceptions", "-O1", "-Wl,-z,now", source, "-o", path], check=True)
    return str(path)
