"""A cluster runs on any minor version of Python that we claim, but only one, since code travels as bytecode."""

import itertools
import subprocess
import sys
from fractions import Fraction
from pathlib import Path

import pytest

import upwell
from support import PATIENCE_S, run_script, run_upwell, script
from upwell._core.serialization import dumps, loads, received

OURS = "{}.{}".format(*sys.version_info)


def test_a_driver_of_another_minor_version_is_refused_by_name(shared_cluster, monkeypatch):
    with (
        monkeypatch.context() as patched,
        pytest.raises(ConnectionError, match=f"Python {OURS}, and this is Python 3.99"),
    ):
        patched.setattr(sys, "version_info", (3, 99, 0, "final", 0))
        upwell.init(shared_cluster.address)
    with upwell.init(shared_cluster.address):
        assert upwell.get(upwell.put(1)) == 1


def test_a_folder_of_another_minor_version_is_refused_by_name_and_left_as_it_is(own_cluster):
    own_cluster.up(1, 1)
    own_cluster.down()
    node = Path(own_cluster.directory, "node-1")
    assert (node / "python").read_text() == f"{OURS} {OURS}"
    (node / "python").write_text("3.99 3.99")

    def contents():
        return {path: path.read_bytes() for path in node.rglob("*") if path.is_file()}

    before, done = contents(), run_upwell("up", "--dir", own_cluster.directory)
    assert done.returncode == 1 and f"code for Python 3.99, and this is Python {OURS}" in done.stderr
    assert contents() == before


def test_a_node_of_another_minor_version_cannot_join(shared_cluster, tmp_path):
    program = """
        import sys
        from upwell import _launch, _native
        sys.version_info = 3, 99, 0, "final", 0
        sys.exit(_native.main(["upwell", *sys.argv[1:]], _launch.__file__))
    """
    key = Path(shared_cluster.directory, "cluster.key")
    command = script(program, "node", "--dir", tmp_path / "node", "--join", shared_cluster.address, "--key-file", key)
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 1 and f"the cluster runs Python {OURS}, and this is Python 3.99" in done.stderr


@pytest.mark.parametrize("arguments", [(), (7,), (-3, 2), (0.5, 1), (2**70,), (Fraction(1, 3), Fraction(1, 2))])
@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_counter_is_pickled_on_every_python(arguments):
    next(counter := itertools.count(*arguments))
    copy = loads(received(dumps(counter)))
    assert [next(copy), next(copy)] == [next(counter), next(counter)]


def test_a_finalizer_may_write_a_file_after_python_has_emptied_our_modules(tmp_path):
    program = """
        import os, sys
        from upwell._core.sources import writes

        class Last:
            def __del__(self, create=os.open, path=sys.argv[1], flags=os.O_WRONLY | os.O_CREAT):
                create(path, flags)

        writes.watch(print)
        sys.kept, sys.last = list(sys.modules.values()), Last()  # Modules that are kept are emptied, and `sys` last.
    """
    run_script(program, tmp_path / "last.py")
    assert (tmp_path / "last.py").exists()
