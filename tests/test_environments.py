"""What a task or an actor finds around it: its `runtime_env`, its context, its namespace and its turn."""

import importlib
import os
import shutil
import subprocess
import sys
import venv
from pathlib import Path

import pytest

import upwell
from support import Counter, attempt, on_node, once_exists, run_script, until
from upwell.cluster_utils import Cluster
from upwell.exceptions import RuntimeEnvSetupError
from upwell.util import list_named_actors

pytestmark = pytest.mark.usefixtures("disconnected")


@pytest.fixture
def project(tmp_path):
    files = {"work/data.txt": "data", "work/beside.py": "X = 1", "work/big.bin": "", "tool/__init__.py": "X = 2"}
    for name, text in (files | {"work/.gitignore": "*.log", "work/run.log": ""}).items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)
    return {"working_dir": str(tmp_path / "work"), "py_modules": [str(tmp_path / "tool")], "excludes": ["*.bin"]}


def findings(*_):
    modules = [importlib.import_module(name).X for name in ("beside", "tool")]
    return sorted(name for name in os.listdir() if name != "__pycache__"), Path("data.txt").read_text(), modules


FOUND = [".gitignore", "beside.py", "data.txt"], "data", [1, 2]


def test_variables_are_inherited_and_merged_and_never_leak():
    @upwell.remote
    def variables(*overrides):
        below = [upwell.get(variables.options(runtime_env={"env_vars": each}).remote()) for each in overrides]
        return "".join(os.environ.get(name, "-") for name in "ABC") + "".join(f" {each}" for each in below)

    upwell.init(num_cpus=1, runtime_env={"env_vars": {"A": "a", "B": "b"}})
    own = variables.options(runtime_env={"env_vars": {"B": "2"}})
    refs = [task.remote({}, {"C": "3${NO_SUCH_VARIABLE}"}) for task in [own, variables] * 20]
    assert upwell.get(refs) == ["a2- a2- a23", "ab- ab- ab3"] * 20


def test_python_is_started_with_the_variables_and_each_is_expanded_once():
    def look(*_):
        return sys.flags.optimize, os.environ["PATH"]

    upwell.init(num_cpus=1)
    options = {"runtime_env": {"env_vars": {"PYTHONOPTIMIZE": "1", "PATH": "/first:${PATH}"}}}
    refs = [upwell.remote(**options)(look).remote(), Counter.options(**options).remote().__ray_call__.remote(look)]
    assert upwell.get(refs) == [(1, f"/first:{os.environ['PATH']}")] * 2


def test_a_variable_may_be_too_long_to_start_a_process_with():
    upwell.init(num_cpus=1)
    options = {"runtime_env": {"env_vars": {"LONG": "x" * 200_000}}}
    assert upwell.get(upwell.remote(**options)(lambda: len(os.environ["LONG"])).remote()) == 200_000


def test_variables_that_python_cannot_start_with_fail_only_their_own_task():
    upwell.init(num_cpus=1)
    with pytest.raises(RuntimeEnvSetupError, match="PYTHONHOME"):
        upwell.get(upwell.remote(runtime_env={"env_vars": {"PYTHONHOME": "/no/such/folder"}})(lambda: 1).remote())
    assert upwell.get(upwell.remote(lambda: 1).remote()) == 1


def test_files_are_sent_for_one_task_alone(project):
    upwell.init(num_cpus=1)
    assert upwell.get(upwell.remote(runtime_env=project)(findings).remote()) == FOUND
    with pytest.raises(ModuleNotFoundError):
        upwell.get(upwell.remote(findings).remote())


def test_files_outlive_their_driver_their_folder_and_a_node(project, tmp_path):
    cluster = Cluster()
    try:
        temporary = {name: tmp_path / name for name in ("head", "doomed")}
        nodes = {}
        for name, folder in temporary.items():
            folder.mkdir()
            nodes[name] = cluster.add_node(env_vars={"TMPDIR": str(folder)})
        with upwell.init(cluster.address, namespace="team", runtime_env=project):
            shutil.rmtree(project["working_dir"])
            actor = Counter.options(name="kept", lifetime="detached", **on_node(nodes["doomed"].node_id, soft=True))
            assert upwell.get(actor.remote().__ray_call__.remote(findings)) == FOUND
        cluster.remove_node(nodes["doomed"])
        upwell.init("auto")
        assert upwell.get(upwell.get_actor("kept", "team").__ray_call__.remote(findings)) == FOUND
    finally:
        cluster.shutdown()


def test_what_cannot_be_provided_is_named():
    with pytest.raises(NotImplementedError, match="conda"):
        Counter.options(runtime_env={"conda": "base"})
    with pytest.raises(TypeError):
        Counter.options(runtime_env={"env_vars": {"A": 1}})
    with pytest.raises(ValueError):
        upwell.init(num_cpus=1, runtime_env={"working_dir": "/no/such/folder"})
    assert not upwell.is_initialized()


def test_waiting_tasks_start_in_order_of_priority(tmp_path):
    upwell.init(num_cpus=1)
    blocker = once_exists.options(num_cpus=1).remote(tmp_path / "go")
    until(lambda: "CPU" not in upwell.available_resources())
    turn = upwell.remote(attempt)
    refs = [turn.options(priority=priority).remote(tmp_path / "tally") for priority in (0, -5, 7, 0, 1)]
    upwell.nodes()  # Its answer follows the submissions.
    (tmp_path / "go").touch()
    assert upwell.get([blocker, *refs])[1:] == [3, 5, 1, 4, 2]


def test_memory_and_accelerators_are_resources():
    upwell.init(num_cpus=1, resources={"accelerator_type:T4": 1}, _memory=1000)
    actor = Counter.options(memory=600, accelerator_type="T4").remote()
    upwell.get(actor.add.remote())
    free = upwell.available_resources()
    assert (free["memory"], free["accelerator_type:T4"], "CPU" in free) == (400, 0.999, False)


def test_names_are_listed_by_namespace():
    upwell.init(num_cpus=1, namespace="a:1/")
    actors = [Counter.options(name="x/y").remote(), Counter.options(name="z", namespace="b").remote()]
    assert list_named_actors() == ["x/y"]
    upwell.kill(actors[0])
    assert list_named_actors(all_namespaces=True) == [{"name": "z", "namespace": "b"}]


def test_the_context_describes_the_caller():
    def describe(*_):
        context = upwell.get_runtime_context()
        return context.get(), context.get_task_name(), context.get_node_labels()["zone"], context.runtime_env

    connection = upwell.init(num_cpus=1, labels={"zone": "a"})
    own = upwell.get_runtime_context().get()
    assert own["node_id"].hex() == dict(connection)["node_id"] == upwell.nodes()[0]["NodeID"]
    actor = Counter.options(runtime_env={"env_vars": {"A": "1"}}).remote()
    ids, *rest = upwell.get(actor.__ray_call__.remote(describe))
    assert ids.items() > own.items() and ids.keys() - own.keys() == {"task_id", "actor_id"}
    assert rest == ["Counter.__ray_call__", "a", {"env_vars": {"A": "1"}}]


def test_actors_that_hold_each_other_end_after_their_driver_once_its_work_is_done(on_cluster, tmp_path):
    source = """
        import pathlib, sys, upwell
        from support import Counter, once_exists
        upwell.init(sys.argv[1], namespace="estate")
        first, second = Counter.options(name="first").remote(), Counter.remote()
        Counter.options(name="detached", lifetime="detached").remote([first])
        for holder, held in (first, second), (second, first):
            holder.__ray_call__.remote(setattr, "peer", held)

        @upwell.remote
        def call_later(actor, folder):
            upwell.get(once_exists.remote(folder / "go"))
            (folder / "reply").write_text(str(upwell.get(actor.add.remote())))

        upwell.remote(lambda *args: call_later.remote(*args) and None).remote(first, pathlib.Path(sys.argv[2]))
    """

    def names():
        return [row["name"] for row in list_named_actors(True) if row["namespace"] == "estate"]

    run_script(source, on_cluster.address, tmp_path, cwd=Path(__file__).parent)
    assert names() == ["detached", "first"]
    (tmp_path / "go").touch()
    until(lambda: names() == ["detached"])
    assert (tmp_path / "reply").read_text() == "1"
    upwell.kill(upwell.get_actor("detached", "estate"))


def test_libraries_are_told_how_many_cores_their_task_has(monkeypatch):
    @upwell.remote
    def threads(*below):
        return [os.environ["OMP_NUM_THREADS"], *(upwell.get(threads.remote()) if below else [])]

    monkeypatch.delenv("OMP_NUM_THREADS", raising=False)
    upwell.init(num_cpus=3)
    assert upwell.get(threads.options(num_cpus=2.5).remote("and a child's")) == ["2", "1"]


def test_numpy_and_pytorch_have_the_threads_that_were_reserved_or_asked_for(monkeypatch):
    @upwell.remote
    def threads():
        import threadpoolctl

        blas = next(pool for pool in threadpoolctl.threadpool_info() if pool["user_api"] == "blas")
        return blas["num_threads"], __import__("torch").get_num_threads()

    for name in "OMP", "OPENBLAS", "MKL":
        monkeypatch.delenv(f"{name}_NUM_THREADS", raising=False)
    upwell.init(num_cpus=4)
    options = [{"num_cpus": 4}, {}, {"runtime_env": {"env_vars": {"OMP_NUM_THREADS": "2"}}}]
    assert [upwell.get(threads.options(**each).remote()) for each in options] == [(4, 4), (1, 1), (2, 2)]


def test_a_function_keeps_one_copy_of_a_module_however_many_environments_its_node_has_seen(tmp_path):
    (tmp_path / "things.py").write_text("class Thing: pass")
    (tmp_path / "program.py").write_text(
        """
import importlib, upwell
from things import Thing

@upwell.remote
def is_current():
    return Thing is importlib.import_module("things").Thing

upwell.init(num_cpus=1)
others = [is_current.options(runtime_env={"env_vars": {"NUMBER": str(number)}}) for number in range(20)]
assert all(upwell.get(task.remote()) for task in [is_current, *others, is_current])
"""
    )
    subprocess.run([sys.executable, tmp_path / "program.py"], check=True, timeout=120)


def test_a_program_may_replace_the_path_by_which_its_node_finds_our_libraries(tmp_path):
    venv.create(tmp_path / "bare", symlinks=True)
    source = """if True:
        import os, upwell
        upwell.init("local", num_cpus=1, runtime_env={"env_vars": {"PYTHONPATH": "/mine"}})
        assert upwell.get(upwell.remote(lambda: os.environ["PYTHONPATH"]).remote()) == "/mine"
    """
    variables = os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, sys.path))}
    subprocess.run([tmp_path / "bare/bin/python", "-c", source], env=variables, check=True, timeout=120)


@pytest.mark.parametrize("kind", [dict, upwell.runtime_env.RuntimeEnv])
def test_options_are_as_they_were_when_they_were_given(on_cluster, kind):
    read, environment, variants = upwell.remote(lambda: os.environ["LEVEL"]), kind(env_vars={}), []
    for level in "123":
        environment["env_vars"]["LEVEL"] = level
        variants.append(read.options(runtime_env=environment))
    assert upwell.get([variant.remote() for variant in variants]) == list("123")


def test_the_small_things_that_rays_users_look_up_are_there():
    from upwell.util.queue import Queue

    upwell.init(num_cpus=1)
    job = upwell.get(upwell.remote(lambda: os.environ["RAY_JOB_ID"]).remote())
    assert job == upwell.get_runtime_context().get_job_id()
    assert [(node["DeathReason"], node["DeathReasonMessage"]) for node in upwell.nodes()] == [(0, "")]
    (queue := Queue(1)).put(1)
    assert upwell.get([queue.actor.empty.remote(), queue.actor.full.remote()]) == [False, True]
    error = upwell.exceptions.RayTaskError("f", "", KeyError("k")).make_dual_exception_instance()
    assert isinstance(error, KeyError) and isinstance(error, upwell.exceptions.RayTaskError)
