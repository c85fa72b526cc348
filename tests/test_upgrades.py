"""A new program runs the code that is on disk when it starts, whatever the cluster's workers have loaded before."""

import importlib
import os
import shutil
import sysconfig

import pytest

import upwell
from support import Counter, run_script

PROGRAM = """
    import importlib, os, sys
    import upwell

    address, module, *folders = sys.argv[1:]
    sys.path[:0] = folders
    version = lambda *_: importlib.import_module(module).VERSION

    upwell.init(address)
    tasks = [upwell.remote(max_retries=0)(lambda: (version(), os.getpid())).remote() for _ in range(8)]
    actor = upwell.remote(max_restarts=0)(type("Reader", (), {"version": version})).remote()
    versions, pids = zip(*upwell.get(tasks))
    print(*{version(), *versions, upwell.get(actor.version.remote())})
    print(*set(pids))
"""


@pytest.fixture
def site(tmp_path, monkeypatch):
    """A folder of installed packages, which the nodes have too."""
    monkeypatch.setenv("PYTHONUSERBASE", str(tmp_path / "user"))
    folder = (
        tmp_path
        / "user"
        / os.path.relpath(sysconfig.get_path("purelib", "posix_user"), sysconfig.get_config_var("userbase"))
    )
    folder.mkdir(parents=True)
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    return folder


def install(folder, version, package="library"):
    """Replaces the files as an installer does, and leaves them looking as old as before."""
    shutil.rmtree(folder / package, ignore_errors=True)
    (folder / package).mkdir(parents=True)
    (folder / package / "__init__.py").write_text("from .inner import VERSION")
    (folder / package / "inner.py").write_text(f"VERSION = {version}")
    os.utime(folder / package / "inner.py", (0, 0))


def run(cluster, *folders, module="library"):
    """The versions that a new program's driver, tasks and actor see, and the processes that ran its tasks."""
    versions, pids = run_script(PROGRAM, cluster.address, module, *folders).stdout.splitlines()
    return versions, set(pids.split())


def test_an_upgraded_library_is_loaded_afresh_and_no_program_has_the_workers_of_another(site, own_cluster):
    install(site, 1)
    own_cluster.up(1, 1)
    (first, workers), (second, others) = run(own_cluster), run(own_cluster)
    install(site, 2)
    assert (first, second, run(own_cluster)[0]) == ("1", "1", "2")
    assert not workers & others


def test_a_library_that_the_template_has_loaded_is_upgraded_and_running_actors_carry_on(site, own_cluster):
    install(site, 1, "sitecustomize")
    own_cluster.up(1, 1)
    upwell.init(own_cluster.address)
    bystander = Counter.options(num_cpus=0).remote()
    pid = upwell.get(bystander.pid.remote())
    assert run(own_cluster, module="sitecustomize")[0] == "1"
    install(site, 2, "sitecustomize")
    assert run(own_cluster, module="sitecustomize")[0] == "2"
    assert upwell.get(bystander.pid.remote()) == pid


def test_a_programs_own_module_is_not_mistaken_for_an_installed_one_of_that_name(site, own_cluster, tmp_path):
    install(site, 1)
    install(tmp_path / "project", 2)
    own_cluster.up(1, 1)
    assert [run(own_cluster, *folders)[0] for folders in [(), (tmp_path / "project",), ()]] == ["1", "2", "1"]


@pytest.mark.parametrize("has_extension", [False, True])
def test_an_edited_local_module_is_loaded_afresh(site, own_cluster, tmp_path, has_extension):
    project = tmp_path / "project"
    install(project, 1)
    if has_extension:
        extension = importlib.import_module("numpy.fft._pocketfft_umath").__file__
        shutil.copy(extension, project / "library")
        (project / "library/__init__.py").write_text("from . import _pocketfft_umath\nfrom .inner import VERSION")
    own_cluster.up(1, 1)
    assert run(own_cluster, project)[0] == "1"
    (project / "library/inner.py").write_text("VERSION = 2")
    assert run(own_cluster, project)[0] == "2"
