"""A `runtime_env`'s `pip`, `uv` and `py_executable`."""

import contextlib
import hashlib
import importlib
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import threading
import time
import venv
from pathlib import Path

import pytest
from uv import find_uv_bin

import upwell
from packaging_tools import Index, Machines, make_sdist, make_wheel, sources_of
from support import attempt, echo, here, on_node, until, write_files
from upwell._installer import shelf
from upwell.exceptions import ActorDiedError, RuntimeEnvSetupError
from upwell.runtime_env import RuntimeEnv
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

pytestmark = pytest.mark.usefixtures("disconnected")


@pytest.fixture
def index(tmp_path, monkeypatch):
    """It is the only one that the nodes know of."""
    served = Index(tmp_path / "index")
    for name in [name for name in os.environ if name.startswith(("PIP_", "UV_"))]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("UV_CACHE_DIR", str(tmp_path / "cache"))
    monkeypatch.setenv("PIP_CONFIG_FILE", os.devnull)
    monkeypatch.setenv("PIP_INDEX_URL", served.url)
    served.add("walker", "1.0", needs=["legs"])
    served.add("legs", "1.0")
    served.add("arms", "1.0")
    yield served
    served.close()


@pytest.fixture
def machines(tmp_path, monkeypatch, index):
    started = Machines(tmp_path)
    monkeypatch.setenv("UPWELL_KEY_FILE", str(started.key))
    try:
        started.up()
        yield started
    finally:
        upwell.shutdown()
        started.kill()


def look(*names):
    """The version of each."""

    def version_of(name):
        try:
            return importlib.import_module(name).VERSION
        except ModuleNotFoundError:
            return None

    return [version_of(name) for name in names]


versions = upwell.remote(look)


def versions_with(runtime_env, *names):
    return upwell.get(versions.options(runtime_env=runtime_env).remote(*names))


@upwell.remote
class Simulator:
    def __init__(self, *names):
        self.began_with, self.steps = look(*names), 0

    def step(self, *names):
        self.steps += 1
        return self.steps, self.began_with, look(*names)


def test_tasks_and_actors_have_their_packages_and_children_inherit_them(index):
    @upwell.remote
    def family(runtime_env):
        child = upwell.get(versions.options(runtime_env=runtime_env).remote("walker", "arms"))
        return look("walker", "arms"), child

    upwell.init(num_cpus=2, runtime_env={"pip": ["walker"]})
    assert upwell.get(family.remote({"env_vars": {"A": "1"}})) == (["1.0", None], ["1.0", None])
    assert upwell.get(family.remote({"pip": ["arms"]})) == (["1.0", None], [None, "1.0"])
    actor = Simulator.options(runtime_env={"pip": {"packages": ["arms"], "pip_version": "==23"}}).remote("arms", "legs")
    assert upwell.get(actor.step.remote()) == (1, ["1.0", None], [])
    assert look("walker") == [None]


def test_a_tasks_commands_and_processes_have_its_packages(index):
    @upwell.remote(runtime_env={"uv": {"packages": ["arms"], "uv_pip_install_options": [f"--index-url {index.url}"]}})
    def children():
        commands = ["arms"], [sys.executable, "-c", "import arms, numpy; arms.main()"], ["python", "-c", "import arms"]
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            return [subprocess.check_output(it, text=True) for it in commands], pool.apply(look, ["arms"])

    upwell.init(num_cpus=1)
    assert upwell.get(children.remote()) == (["1.0\n", "1.0\n", ""], ["1.0"])


def test_the_nodes_packages_are_used_if_they_will_do_and_covered_if_not(index):
    import idna

    index.add("heavy", "1.0", needs=["numpy", "idna"])
    index.add("idna", "99.0")
    upwell.init(num_cpus=1)
    file_of = upwell.remote(lambda: importlib.import_module("idna").__file__)
    assert upwell.get(file_of.options(runtime_env={"pip": ["heavy"]}).remote()) == idna.__file__
    assert not [path for path in index.asked if path.startswith("/files/idna")]
    prefix = upwell.get(upwell.remote(runtime_env={"pip": ["heavy"]})(lambda: sys.prefix).remote())
    assert json.loads(Path(prefix, "upwell.json").read_text())["borrowed"].keys() == {"numpy", "idna"}
    assert versions_with({"pip": ["heavy", "idna>=99"]}, "idna") == ["99.0"]
    assert upwell.get(file_of.remote()) == idna.__file__ and os.path.exists(idna.__file__)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_requirements_file_is_read_as_pip_reads_it(index, tmp_path, monkeypatch, encoding):
    index.add("legs", "2.0")
    make_wheel(tmp_path / "project/needs/wheels", "eyes", "3.0")
    text = """\
        # What the café's robot needs \\

        -r needs/base.txt
        walker \\
            >=1  # It needs legs.
        gone ; sys_platform == "win32"
        """
    files = {"needs/base.txt": "-f wheels -c pins.txt\neyes", "needs/pins.txt": "legs<2", "all.txt": text}
    file = write_files(tmp_path / "project", files) / "all.txt"
    file.write_text(file.read_text(), encoding=encoding, newline="\r\n")
    monkeypatch.chdir(tmp_path)
    upwell.init(num_cpus=1)
    assert versions_with({"pip": "project/all.txt"}, "walker", "legs", "eyes") == ["1.0", "1.0", "3.0"]


def test_a_task_can_call_a_function_whose_requirements_file_it_lacks(index, tmp_path):
    (file := tmp_path / "requirements.txt").write_text("arms")
    child = upwell.remote(runtime_env={"pip": str(file)})(look)
    file.unlink()
    upwell.init(num_cpus=1)
    assert upwell.get(upwell.remote(lambda: upwell.get(child.remote("arms"))).remote()) == ["1.0"]


def test_an_environment_that_is_passed_on_as_it_is_described_is_the_same(index):
    @upwell.remote
    def prefixes(depth):
        own = dict(upwell.get_runtime_context().runtime_env) | {"py_executable": sys.executable}
        return {sys.prefix, *(upwell.get(prefixes.options(runtime_env=own).remote(depth - 1)) if depth else ())}

    upwell.init(num_cpus=1, runtime_env=RuntimeEnv(pip=["walker"]))
    assert upwell.get_runtime_context().runtime_env.pip_config() == {"packages": ["walker"], "pip_check": False}
    assert len(found := upwell.get(prefixes.remote(2))) == 1 and found != {sys.prefix}


@pytest.mark.parametrize(
    ("runtime_env", "kind", "words"),
    [
        ({"pip": 7}, TypeError, "list of strings"),
        ({"pip": ["a", 7]}, TypeError, "list of strings"),
        ({"pip": {"pip_check": True}}, ValueError, "packages"),
        ({"uv": {"packages": ["a"], "pip_check": True}}, ValueError, "uv_check"),
        ({"pip": {"packages": ["a"], "pip_install_options": ["--target=x"]}}, ValueError, "--target"),
        ({"pip": ["a"], "uv": ["a"]}, ValueError, "not both"),
        ({"pip": "no-such-file.txt"}, ValueError, "not a valid file"),
        ({"py_executable": ["python"]}, TypeError, "string"),
        ({"py_executable": "python 'a"}, ValueError, "closing quotation"),
        ({"pip": ["a"], "config": {"setup_timeout_seconds": 0}}, ValueError, "above 0"),
    ],
)
def test_bad_options_are_refused_at_once(runtime_env, kind, words):
    upwell.init(num_cpus=1)
    with pytest.raises(kind, match=words):
        versions.options(runtime_env=runtime_env).remote()


def test_what_cannot_be_installed_is_an_error_for_each_task_and_actor_and_is_tried_once(index):
    make_sdist(index.folder, "broken", "raise SystemExit('this needs CUDA')")
    upwell.init(num_cpus=2)
    refs = [versions.options(runtime_env={"pip": ["nowhere"]}).remote() for _ in range(50)]
    for ref in refs:
        with pytest.raises(RuntimeEnvSetupError, match="No matching distribution found for nowhere"):
            upwell.get(ref)
    assert index.asked == ["/simple/nowhere/"]
    with pytest.raises(RuntimeEnvSetupError, match="this needs CUDA") as caught:
        upwell.get(Simulator.options(runtime_env={"pip": ["broken"]}).remote().step.remote())
    assert isinstance(caught.value, ActorDiedError)
    with pytest.raises(RuntimeEnvSetupError, match="walker"):
        versions_with({"pip": {"packages": ["walker"], "pip_check": True, "pip_install_options": ["--no-deps"]}})
    index.add("cloudpickle", "2.0")
    with pytest.raises(RuntimeEnvSetupError, match="Upwell needs 3"):
        versions_with({"pip": ["cloudpickle<3"]})
    assert versions_with({"pip": ["walker"]}, "legs") == ["1.0"]


def test_an_index_that_does_not_answer_holds_up_no_other_work(index):
    import psutil

    upwell.init(num_cpus=2)
    index.is_open.clear()
    waiting = [versions.options(runtime_env={"pip": ["walker"]}).remote("walker") for _ in range(300)]
    until(lambda: index.asked)
    assert upwell.get(echo.options(num_cpus=2).remote(1)) == 1
    assert len(psutil.Process().children(recursive=True)) < 20
    with pytest.raises(RuntimeEnvSetupError, match="setup_timeout_seconds"):
        versions_with({"pip": ["arms"], "config": {"setup_timeout_seconds": 1}})
    upwell.cancel(waiting.pop())
    index.is_open.set()
    assert upwell.get(waiting) == [["1.0"]] * 299


def test_an_environment_that_has_been_cleaned_away_is_made_again(index):
    index.add("fragile", "1.0", files={"fragile/own.py": repr(os.urandom(8))})
    upwell.init(num_cpus=1, runtime_env={"pip": ["fragile"]})
    prefix = Path(upwell.get(upwell.remote(lambda: sys.prefix).remote()))
    next(prefix.rglob("late.py")).unlink()
    assert versions_with({"env_vars": {"A": "1"}}, "fragile.late") == ["1.0"]
    shutil.rmtree(prefix)
    assert upwell.get(Simulator.remote("fragile").step.remote()) == (1, ["1.0"], [])


def test_old_environments_are_collected_unless_they_are_in_use(tmp_path):
    import fcntl

    def aged(number, hours, suffix=""):
        (folder := tmp_path / f"{number:032}{suffix}").mkdir()
        os.utime(folder, (time.time() - hours * 3600,) * 2)
        return folder

    recent = [aged(number, 1 + number) for number in range(12)]
    in_use, being_built, users = aged(20, 1000), aged(21, 0, ".draft-a"), aged(22, 1000, "-notes")
    aged(23, 1000), aged(24, 0, ".draft-b")
    fcntl.flock(descriptor := os.open(in_use, os.O_RDONLY), fcntl.LOCK_SH)
    with shelf.turn_at(being_built.with_suffix("")):
        shelf.sweep(tmp_path)
    os.close(descriptor)
    assert sorted(tmp_path.iterdir()) == [*recent[:8], in_use, being_built, users]


@pytest.fixture
def other_python(tmp_path, index):
    """It has `arms`, and no Upwell."""
    venv.create(folder := tmp_path / "other python", symlinks=True)
    command = find_uv_bin(), "pip", "install", "-q", "--index-url", index.url, "--python", folder, "arms"
    subprocess.run(command, check=True)
    return folder / "bin/python"


def test_a_py_executable_starts_the_workers(other_python, tmp_path):
    wrapper = write_files(tmp_path, {"wrap": '#!/bin/sh\nWRAPPED=yes "$@"\n'}) / "wrap"
    wrapper.chmod(0o755)

    @upwell.remote
    def found(depth):
        own = look("arms"), sys.executable, sys.flags.optimize, os.environ.get("WRAPPED")
        return [own, *(upwell.get(found.remote(depth - 1)) if depth else ())]

    upwell.init(num_cpus=1, runtime_env={"py_executable": f"{wrapper} '{other_python}' -O"})
    assert upwell.get(found.remote(1)) == [(["1.0"], str(other_python), 1, "yes")] * 2
    assert versions_with({"pip": ["legs"]}, "arms", "legs") == [None, "1.0"]


def test_a_py_executable_that_does_not_see_the_packages_is_told_of(other_python, capfd):
    upwell.init(num_cpus=1)
    assert versions_with({"pip": ["legs"], "py_executable": "python -O"}, "arms", "legs") == [None, "1.0"]
    assert "sees none" not in capfd.readouterr().err
    assert versions_with({"pip": ["legs"], "py_executable": f"'{other_python}'"}, "arms", "legs") == ["1.0", None]
    until(lambda: "sees none" in capfd.readouterr().err)


def test_uv_run_gives_workers_a_projects_packages(index, tmp_path):
    settings = '[project]\nname = "lab"\nversion = "1"\ndependencies = ["walker"]\n'
    project = write_files(tmp_path / "lab", {"pyproject.toml": settings})
    command = f"{find_uv_bin()} run --isolated --python {sys.executable} --default-index {index.url}"
    upwell.init(num_cpus=1, runtime_env={"working_dir": str(project), "py_executable": command})
    assert upwell.get(Simulator.remote("walker").step.remote("legs")) == (1, ["1.0"], ["1.0"])


@pytest.mark.parametrize(
    ("command", "words"),
    [("/no/such/python", "no program /no/such/python"), ("false", "status 1"), ("true", "did not run the script")],
)
def test_a_py_executable_that_is_no_python_is_an_error(command, words):
    upwell.init(num_cpus=1)
    with pytest.raises(RuntimeEnvSetupError, match=words):
        versions_with({"py_executable": command})
    assert upwell.get(echo.remote(1)) == 1


def near(machines, number, remote, **options):
    return remote.options(**on_node(machines.id(number), soft=True), **options)


def test_each_node_installs_once_and_all_have_the_versions_that_were_locked(machines, index):
    @upwell.remote
    def ask_again():
        return versions_with({"pip": ["walker"]}, "walker", "legs")

    upwell.init(machines.address)
    assert upwell.get(near(machines, 1, versions, runtime_env={"pip": ["walker"]}).remote("legs")) == ["1.0"]
    index.add("walker", "2.0", needs=["legs"]), index.add("legs", "2.0"), index.add("legs", "1.0+cu128")
    refs = [
        near(machines, number, versions, runtime_env={"pip": ["walker"], "env_vars": {"RANK": str(rank)}}).remote(
            "legs"
        )
        for number in machines.NUMBERS
        for rank in range(4)
    ]
    assert upwell.get(refs) == [["1.0"]] * 12
    assert upwell.get([near(machines, number, ask_again).remote() for number in machines.NUMBERS]) == [["1.0"] * 2] * 3
    assert index.asked.count("/simple/legs/") == 3
    until(lambda: [len(machines.shelf(number)) for number in machines.NUMBERS] == [1, 1, 1])
    upwell.shutdown()
    upwell.init(machines.address)
    assert versions_with({"pip": ["walker"]}, "walker", "legs") == ["2.0", "2.0"]


@pytest.mark.parametrize("checkpoint", ["snapshot", "pickle", "none yet"])
def test_an_actor_is_recovered_in_the_same_environment_on_another_machine(machines, index, tmp_path, checkpoint):
    @upwell.remote
    class Counting(Simulator.__ray_actor_class__):
        def __init__(self, *names):
            super().__init__(*names)
            with upwell.unrecorded(saves=False), open(tmp_path / "made", "a") as file:
                file.write("+")

        def stamp(self):
            return importlib.import_module("native").library.stamp()

    make_sdist(index.folder, "native")
    upwell.init(machines.address.split(",")[0])
    packages = ["walker", "native"] if checkpoint != "pickle" else ["walker"]
    options = (
        {"checkpoint": "pickle_every_call" if checkpoint == "pickle" else checkpoint} if " " not in checkpoint else {}
    )
    variables = {"UPWELL_SNAPSHOT_INTERVAL_S": "0.1" if checkpoint == "snapshot" else "off"}
    Counting.__ray_actor_class__.__upwell_stateless__ = ["walker"]
    actor = near(machines, 2, Counting, runtime_env={"pip": packages, "env_vars": variables}, **options).remote(
        *packages
    )
    steps = upwell.get(actor.step.remote())[0]
    stamp = "native" in packages and upwell.get(actor.stamp.remote())
    while checkpoint == "snapshot" and "snapshot" not in machines.run("list", "actors").stdout:
        steps = upwell.get(actor.step.remote())[0]
    index.add("walker", "2.0", needs=["legs"]), index.add("legs", "2.0")
    (index.folder / "native-1.0.tar.gz").unlink()
    for folder in machines.shelf(1):  # It made the lock.
        shutil.rmtree(folder)
    machines.kill(2)
    assert upwell.get(actor.step.remote("walker.late", "legs")) == (steps + 1, ["1.0"] * len(packages), ["1.0", "1.0"])
    assert not stamp or upwell.get(actor.stamp.remote()) == stamp
    assert checkpoint == "none yet" or (tmp_path / "made").read_text() == "+"


def test_an_actor_with_a_thread_has_snapshots_though_no_other_machine_has_its_libraries(machines, index, capfd):
    @upwell.remote(runtime_env={"pip": ["native"]}, max_concurrency=2)
    class Racing:
        def __init__(self):
            self.native, self.seen = importlib.import_module("native"), []

        def draw(self):
            with upwell.unrecorded(saves=True):
                self.seen.append(os.urandom(4))
            return list(self.seen), threading.active_count() > 1

    make_sdist(index.folder, "native")
    upwell.init(machines.address.split(",")[0])
    actor = near(machines, 2, Racing).remote()
    before, _ = upwell.get(actor.draw.remote())
    assert not machines.shelf(3)
    machines.kill(2)
    assert upwell.get(actor.draw.remote())[0][:-1] == before
    assert "lacks" not in capfd.readouterr().err


def test_a_recovery_waits_for_a_package_that_the_index_has_lost(machines, index, tmp_path, capfd):
    upwell.init(machines.address.split(",")[0])
    actor = near(machines, 2, Simulator, runtime_env={"pip": ["arms"]}).remote("arms")
    assert upwell.get(actor.step.remote())[0] == 1
    wheel = next(index.folder.glob("arms-*"))
    wheel.rename(tmp_path / "aside")
    for folder in machines.shelf(1):
        shutil.rmtree(folder)
    with pytest.raises(RuntimeEnvSetupError, match=f"On node {machines.id(3)}"):
        upwell.get(near(machines, 3, versions, runtime_env={"pip": ["arms"]}).remote())
    machines.kill(2)
    ref = actor.step.remote()
    until(lambda: "runtime_env" in capfd.readouterr().err)
    (tmp_path / "aside").rename(wheel)
    assert upwell.get(ref) == (2, ["1.0"], [])


def test_a_node_that_dies_while_it_builds_leaves_nothing_half_made(machines, index):
    upwell.init(machines.address.split(",")[0])
    assert upwell.get(near(machines, 1, versions, runtime_env={"pip": ["walker"]}).remote("legs")) == ["1.0"]
    index.is_open.clear(), index.asked.clear()
    ref = near(machines, 2, versions, runtime_env={"pip": ["walker"]}).remote("legs")
    until(lambda: index.asked)
    machines.kill(2)
    assert all(it.suffix for it in machines.shelf(2))
    index.is_open.set()
    assert upwell.get(ref) == ["1.0"]
    machines.restart(2)
    where = upwell.remote(lambda: (here(), look("legs")))
    pinned = where.options(**on_node(machines.id(2)), runtime_env={"pip": ["walker"]})
    assert upwell.get(pinned.remote()) == (machines.id(2), ["1.0"])
    assert [it.name for it in machines.shelf(2)] == [it.name for it in machines.shelf(1)]


def test_what_is_in_the_working_dir_reaches_every_machine(machines, tmp_path):
    project = write_files(tmp_path / "lab", {f"native/{name}": text for name, text in sources_of("native").items()})
    make_wheel(project / "wheels", "eyes", "3.0"), make_wheel(project, "ears", "4.0")
    (project / "requirements.txt").write_text("-f wheels\n-e ./native\neyes\n./ears-4.0-py3-none-any.whl\nwalker\n")
    given = ["-r ${RAY_RUNTIME_ENV_CREATE_WORKING_DIR}/requirements.txt"]
    for pip in given, str(project / "requirements.txt"):
        with upwell.init(machines.address, runtime_env={"working_dir": str(project), "pip": pip}):
            task = upwell.remote(lambda: (sys.path.remove(os.getcwd()), look("native", "eyes", "ears", "legs"))[1])
            refs = [task.options(**on_node(machines.id(number))).remote() for number in machines.NUMBERS]
            assert upwell.get(refs) == [["1.0", "3.0", "4.0", "1.0"]] * 3


TRAIN = """
    import os, sys, time
    import ray, walker

    @ray.remote(runtime_env={"pip": "arms.txt"})
    def reach(_round):
        import arms
        return arms.VERSION

    print("before", walker.VERSION, ray.get(reach.remote(1)), flush=True)
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.05)
    import legs
    print("after", legs.VERSION, ray.get(ray.remote(lambda: ray.get(reach.remote(2))).remote()))
    """


def test_a_job_keeps_its_versions_when_all_its_machines_stop_and_lose_their_environments(machines, index, tmp_path):
    laptop = write_files(tmp_path / "laptop", {"train.py": TRAIN, "requirements.txt": "walker\n", "arms.txt": "arms\n"})
    refused = machines.run("submit", "--name=ppo", "--pip=nowhere", "train.py", cwd=laptop)
    assert (
        refused.returncode == 1
        and "No matching distribution found for nowhere" in refused.stderr
        and "Traceback" not in refused.stderr
    )
    submitted = machines.run("submit", "--name=ppo", "--pip=requirements.txt", "train.py", tmp_path / "go", cwd=laptop)
    assert submitted.returncode == 0, submitted.stderr
    shutil.rmtree(laptop)
    until(lambda: "before" in machines.run("logs", "ppo").stdout)
    machines.kill()
    for number in machines.NUMBERS:
        shutil.rmtree(tmp_path / f"disk{number}")
    index.add("walker", "2.0", needs=["legs"]), index.add("legs", "2.0"), index.add("arms", "2.0")
    machines.up()
    (tmp_path / "go").touch()
    ended = machines.run("wait", "ppo")
    assert (ended.returncode, ended.stdout) == (0, "before 1.0 1.0\nafter 1.0 1.0\n"), ended.stderr


def test_a_failed_task_is_replayed_with_its_packages(own_cluster, index):
    @upwell.remote(runtime_env={"pip": ["walker"]})
    def stumble():
        raise ValueError(f"fell with walker {importlib.import_module('walker').VERSION}")

    own_cluster.up(1, 1)
    upwell.init(own_cluster.address)
    with pytest.raises(ValueError) as caught:
        upwell.get(stumble.remote())
    replayed = own_cluster.run("replay", str(caught.value).split()[-1], stdin=subprocess.DEVNULL)
    assert "fell with walker 1.0" in replayed.stdout + replayed.stderr


def test_a_replay_has_the_numpy_of_its_packages(own_cluster, index):
    real = Path(importlib.import_module("numpy").__file__)
    relabelled = f"__path__ = [{str(real.parent)!r}]\nVERSION = '0.1'\n{real.read_text()}"
    index.add("numpy", "0.1", files={"numpy/__init__.py": relabelled})

    @upwell.remote(runtime_env={"pip": ["numpy==0.1"]})
    def stumble():
        raise ValueError(f"fell with NumPy {getattr(importlib.import_module('numpy'), 'VERSION', None)}")

    own_cluster.up(1, 1)
    upwell.init(own_cluster.address)
    with pytest.raises(ValueError, match=r"NumPy 0\.1") as caught:
        upwell.get(stumble.remote())
    replayed = own_cluster.run("replay", str(caught.value).split()[-1], stdin=subprocess.DEVNULL)
    assert "fell with NumPy 0.1" in replayed.stdout + replayed.stderr


def test_a_detached_actor_keeps_its_packages_after_its_driver_and_its_machine_have_gone(machines, index):
    with upwell.init(machines.address, namespace="lab", runtime_env={"pip": ["walker"]}):
        actor = near(machines, 2, Simulator, name="kept", lifetime="detached").remote("walker")
        assert upwell.get(actor.step.remote())[0] == 1
    index.add("walker", "2.0", needs=["legs"]), index.add("legs", "2.0")
    for folder in [*machines.shelf(1), *machines.shelf(3)]:
        shutil.rmtree(folder)
    machines.kill(2)
    upwell.init(machines.address, namespace="lab")
    assert upwell.get(upwell.get_actor("kept").step.remote("legs")) == (2, ["1.0"], ["1.0"])


def test_a_task_that_names_packages_is_replayed_with_no_difference(machines, index, tmp_path):
    @upwell.remote
    def parent():
        before = versions_with({"pip": ["arms"]}, "arms")
        if attempt(tmp_path / "attempts") == 1:
            time.sleep(600)
        return before, upwell.get(Simulator.options(runtime_env={"pip": ["arms"]}).remote("arms").step.remote())

    upwell.init(machines.address.split(",")[0])
    ref = near(machines, 2, parent).remote()
    until((tmp_path / "attempts").exists)
    index.add("arms", "2.0")
    machines.kill(2)
    assert upwell.get(ref) == (["1.0"], (1, ["1.0"], []))


def test_deterministic_tasks_generators_groups_and_coroutines_can_have_packages(index):
    @upwell.remote
    class Server:
        async def ask(self):
            return await versions.options(runtime_env={"pip": ["legs"]}).remote("legs")

    def stream():
        yield from look("arms")

    upwell.init(num_cpus=2, num_gpus=1)
    arms = {"runtime_env": {"pip": ["arms"]}}
    within = PlacementGroupSchedulingStrategy(upwell.util.placement_group([{"CPU": 1, "GPU": 1}]))
    refs = [versions.options(**arms, num_gpus=1, scheduling_strategy=within).remote("arms") for _ in range(3)]
    refs += [upwell.remote(**arms, deterministic=True)(look).remote("arms"), Server.remote().ask.remote()]
    assert upwell.get(refs) == [["1.0"]] * 5
    assert upwell.get(list(upwell.remote(**arms)(stream).remote())) == ["1.0"]


def test_hashes_and_urls_hold_on_every_machine(machines, index, tmp_path):
    def line_for(name):
        digest = hashlib.sha256(next(index.folder.glob(f"{name}-*")).read_bytes()).hexdigest()
        return f"{name}==1.0 \\\n    --hash=sha256:{digest}\n    # via lab\n"

    (tmp_path / "good.txt").write_text("--require-hashes\n" + line_for("walker") + line_for("legs"))
    url = index.url.replace("simple", f"files/{index.add('eyes', '3.0').name}")
    upwell.init(machines.address)
    for pip, name, version in (str(tmp_path / "good.txt"), "legs", "1.0"), ([url], "eyes", "3.0"):
        refs = [near(machines, it, versions, runtime_env={"pip": pip}).remote(name) for it in machines.NUMBERS]
        assert upwell.get(refs) == [[version]] * 3
    assert "/simple/eyes/" not in index.asked
    (tmp_path / "bad.txt").write_text(f"arms==1.0 --hash=sha256:{'0' * 64}")
    with pytest.raises(RuntimeEnvSetupError, match="DO NOT MATCH THE HASHES"):
        versions_with({"pip": str(tmp_path / "bad.txt")})


def given_by(installer, index, *packages):
    return {installer: [f"--index-url {index.url}", *packages]}


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_a_wheel_that_an_index_has_replaced_is_refused_by_name_until_it_is_back(machines, index, installer):
    def on(number):
        return near(machines, number, versions, runtime_env=given_by(installer, index, "walker")).remote("legs")

    upwell.init(machines.address.split(",")[0])
    assert upwell.get(on(1)) == ["1.0"]
    index.add("legs", "1.0", files={"legs/__init__.py": "VERSION = 'rebuilt'"})
    with pytest.raises(RuntimeEnvSetupError, match=r"legs 1\.0 now has other files"):
        upwell.get(on(2))
    index.add("legs", "1.0")
    assert upwell.get(on(3)) == ["1.0"]


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_all_who_name_a_folders_wheel_or_a_build_get_the_first_and_the_next_program_the_new(
    machines, index, tmp_path, installer
):
    def build(stride):
        make_wheel(tmp_path / "wheels", "eyes", "1.0", files={"eyes/__init__.py": f"VERSION = {stride}"})

    runtime_env = given_by(installer, index, f"-f {tmp_path}/wheels", "eyes", "native")
    ask = upwell.remote(lambda: (look("eyes"), importlib.import_module("native").library.stamp()))
    ask_again = upwell.remote(lambda: upwell.get(ask.options(runtime_env=runtime_env).remote()))
    make_sdist(index.folder, "native"), build(1)
    with upwell.init(machines.address.split(",")[0]):
        first = upwell.get(near(machines, 1, ask, runtime_env=runtime_env).remote())
        build(2)
        assert first[0] == [1]
        assert upwell.get([near(machines, number, ask_again).remote() for number in (2, 3)]) == [first] * 2
    with upwell.init(machines.address.split(",")[0]):
        assert upwell.get(near(machines, 1, ask, runtime_env=runtime_env).remote())[0] == [2]


def test_a_programs_own_packages_are_tried_again_after_a_failure(index):
    def has_eyes():
        with contextlib.suppress(RuntimeEnvSetupError):
            return upwell.get([versions.remote("eyes"), Simulator.remote().step.remote("eyes")])

    upwell.init(num_cpus=1, runtime_env={"pip": ["eyes"]})
    assert not has_eyes()
    index.add("eyes", "3.0")
    assert until(has_eyes) == [["3.0"], (1, [], ["3.0"])]


def test_a_package_of_pips_has_its_command_and_is_known_to_be_the_nodes_however_quiet_pip_is(index, monkeypatch):
    index.add("heavy", "1.0", needs=["numpy"])
    monkeypatch.setenv("PIP_QUIET", "1")
    upwell.init(num_cpus=1, runtime_env={"pip": {"packages": ["heavy"], "pip_install_options": ["-qq"]}})
    said, prefix = upwell.get(upwell.remote(lambda: (subprocess.check_output("heavy"), sys.prefix)).remote())
    assert said == b"1.0\n"
    assert json.loads(Path(prefix, "upwell.json").read_text())["borrowed"].keys() == {"numpy"}


def test_packages_come_ahead_of_the_nodes_path_in_commands_too_but_not_of_a_jobs_own(index, tmp_path, monkeypatch):
    site = write_files(tmp_path / "site", {"legs.py": "VERSION = 'site'", "ears.py": "VERSION = 'site'"})
    own = write_files(tmp_path / "own", {"arms.py": "VERSION = 'own'"})
    monkeypatch.setenv("PYTHONPATH", str(site))
    program = "import legs, ears, arms; print(legs.VERSION, ears.VERSION, arms.VERSION)"
    variables = {"PYTHONPATH": f"{own}:${{PYTHONPATH}}"}
    upwell.init(num_cpus=1, runtime_env={"pip": ["legs", "arms"], "env_vars": variables})
    command = upwell.remote(lambda: subprocess.check_output(["python", "-c", program], text=True).split())
    assert upwell.get([versions.remote("legs", "ears", "arms"), command.remote()]) == [["1.0", "site", "own"]] * 2


def test_rays_client_submits_a_job_with_packages_and_a_bad_python_fails_its_job(machines, tmp_path):
    client = """
        import time
        from ray.job_submission import JobSubmissionClient

        client = JobSubmissionClient()
        for runtime_env in {"pip": "requirements.txt", "working_dir": "."}, {"py_executable": "/no/python"}:
            job = client.submit_job(entrypoint="python train.py", runtime_env=runtime_env)
            while not client.get_job_status(job).is_terminal():
                time.sleep(0.1)
            print(client.get_job_status(job), client.get_job_logs(job).strip())
        """
    files = {"client.py": client, "train.py": "import legs; legs.main()", "requirements.txt": "walker"}
    ran = machines.run("run", "client.py", cwd=write_files(tmp_path / "laptop", files))
    good, bad = ran.stdout.split("\n", 1)
    assert good == "SUCCEEDED 1.0" and bad.startswith("FAILED") and "no program /no/python" in bad, ran
