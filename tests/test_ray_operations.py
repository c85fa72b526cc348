"""`ray.job_submission` and `ray.util.state`, as frameworks use them."""

import os
import subprocess

import pytest

from support import run_upwell, write_files
from upwell._as_ray import entrypoints

TRAINING = """
    import os, sys, time, ray
    from ray.util import state

    @ray.remote
    class Learner:
        def names(self):
            return [it.name for it in state.list_actors(filters=[("class_name", "=", "Learner")])]

    print(sys.argv[2:], os.environ["A"], os.environ["B"], ray.get(Learner.options(name="one").remote().names.remote()))
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.05)
    print("ended")
    sys.exit(3)
"""

CLIENT = """
    import asyncio, os, pathlib, signal, sys, time, pytest
    from ray.job_submission import JobStatus, JobSubmissionClient
    from support import until

    client, gate = JobSubmissionClient("http://127.0.0.1:8265"), pathlib.Path("gate").absolute()
    environment = {"working_dir": "project", "env_vars": {"A": "1"}, "excludes": ["*.log"]}
    job = client.submit_job(entrypoint=f"B='2 3' python3 train.py {gate} 'a $b' x=[1,2]", runtime_env=environment)
    first = "['a $b', 'x=[1,2]'] 1 2 3 ['one']\\n"
    until(lambda: client.get_job_logs(job) == first)
    assert client.get_job_status(job) == JobStatus.RUNNING
    with pytest.raises(RuntimeError, match="upwell stop"):
        client.delete_job(job)
    os.kill(dict(zip(sys.argv[1::2], map(int, sys.argv[2::2])))[client.get_job_info(job).job_id[:8]], signal.SIGKILL)
    assert client.get_job_status(job) == JobStatus.RUNNING
    gate.touch()

    async def follow():
        return "".join([text async for text in client.tail_job_logs(job)])

    assert [it for it in asyncio.run(follow()).splitlines(True) if "upwell" not in it] == [first, "ended\\n"]
    info = client.get_job_info(job)
    assert (info.status, info.driver_exit_code, info.submission_id) == ("FAILED", 3, job)
    assert not client.stop_job(job) and client.delete_job(job)
    client.submit_job(entrypoint="B=2 python -m train never", runtime_env=environment, submission_id="second")
    assert client.stop_job("second")
    assert [(it.submission_id, it.status) for it in client.list_jobs()] == [("second", JobStatus.STOPPED)]

    for entrypoint in "bash run.sh", "python", "python -c 1", "python a.py | tee log", "python a.py $HOME", "":
        with pytest.raises(ValueError, match="runs no shell"):
            client.submit_job(entrypoint=entrypoint)
    for kind, text, call in [
        (RuntimeError, "does not exist", lambda: client.get_job_status(job)),
        (RuntimeError, "no script", lambda: client.submit_job(entrypoint="python missing.py")),
        (RuntimeError, "is taken", lambda: client.submit_job(entrypoint="python client.py", submission_id="second")),
        (NotImplementedError, "conda", lambda: client.submit_job(entrypoint="python a.py", runtime_env={"conda": "a"})),
        (ValueError, "address of Ray's", lambda: JobSubmissionClient("http://head.invalid:8265")),
    ]:
        with pytest.raises(kind, match=text):
            call()
"""

LISTER = """
    import time, pytest, ray
    from ray.experimental.state.api import get_actor
    from ray.util import state
    from support import until

    @ray.remote(num_cpus=0, scheduling_strategy="SPREAD")
    class Simulator:
        def step(self):
            pass

    @ray.remote(num_cpus=0)
    def count():
        return len(state.list_actors(filters=[("class_name", "=", "Simulator"), ("state", "=", "alive")]))

    ray.init()
    simulators = [Simulator.options(name=f"s{number}").remote() for number in range(4)]
    ray.get([it.step.remote() for it in simulators])
    assert ray.get(count.remote()) == 4
    [first] = state.list_actors(filters=[("name", "=", "s0")])
    assert (first.actor_id, first["state"]) == (simulators[0]._actor_id.hex(), "ALIVE")
    assert state.get_node(first.node_id).state == "ALIVE" and len(state.list_actors(limit=2)) == 2
    assert len(state.list_nodes()) == len(ray.nodes()) == len(ray._private.state.available_resources_per_node())
    waiting = count.options(resources={"none": 1}).remote()
    until(lambda: [it.state for it in state.list_tasks()] == ["PENDING_NODE_ASSIGNMENT"])
    ray.cancel(waiting)
    ray.kill(simulators[0])
    until(lambda: get_actor(first.actor_id).get("state") == "DEAD" and ray.get(count.remote()) == 3)
    for bad in ("colour", "=", 1), ("name", "<", 1):
        with pytest.raises(ValueError, match="filter"):
            state.list_actors(filters=[bad])
"""
WITH_SUPPORT = {"PYTHONPATH": os.path.dirname(__file__)}


def test_a_job_is_submitted_followed_and_stopped_as_on_ray_through_a_death(own_cluster, tmp_path):
    own_cluster.up(3, 1)
    write_files(tmp_path, {"project/train.py": TRAINING, "client.py": CLIENT})
    pids = [it for node in own_cluster.nodes() for it in (node["id"], node["pid"])]
    done = own_cluster.run("run", "client.py", *pids, cwd=tmp_path, env=os.environ | WITH_SUPPORT)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("is_private", [True, False])
def test_actors_tasks_and_nodes_are_listed_for_a_driver_and_for_a_task(own_cluster, tmp_path, is_private):
    write_files(tmp_path, {"lister.py": LISTER})
    own_cluster.up(3, 1)
    target = [] if is_private else ["--dir", own_cluster.directory]
    done = run_upwell("run", *target, "lister.py", cwd=tmp_path, env=os.environ | WITH_SUPPORT)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(
    "arguments",
    [
        "';' a\\ b \"c\\$\\\"\\d\" '$HOME ~ *'",
        "a#b --glob=*.txt x=[1,[2]] +y={z:1} ~no.such.user",
        "a \\\n  b\\\nc é ''\n",
    ],
)
def test_an_entrypoint_that_is_taken_has_the_words_that_a_shell_would_give_it(arguments, tmp_path):
    given = subprocess.check_output(["bash", "-c", f"printf '%s\\0' {arguments}"], cwd=tmp_path, text=True)
    assert entrypoints.parse(f"A='$1' python a.py {arguments}") == ({"A": "$1"}, ["a.py", *given.split("\0")[:-1]])


@pytest.mark.parametrize(
    "arguments",
    ["~", "~/a", "~root", "out=~/a", "*.pt", "a?", "[ab]", "{a,b}", "# a", "a\nb", "a;", '"$A"', "`a`", "'a"],
)
def test_an_entrypoint_of_which_a_shell_would_make_more_is_refused(arguments):
    with pytest.raises(ValueError, match="runs no shell"):
        entrypoints.parse(f"python a.py {arguments}")
