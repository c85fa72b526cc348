"""Seeing what a run is doing, from a terminal or from the program itself."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

import upwell
from support import PATIENCE_S, Counter, echo, kill_node_of, once_exists, run_script, script, until
from upwell.exceptions import RayError


def ask(cluster, *command):
    return json.loads(cluster.command(*command, "--json"))


def states(cluster, ref):
    return [link["state"] for link in ask(cluster, "explain", ref.hex())["chain"]]


@upwell.remote(num_cpus=0)
class Reader:
    def read(self, refs):
        return upwell.get(refs[0])

    def ask_itself(self, me):
        return upwell.get(me.read.remote([]))


def test_a_stuck_call_is_explained_down_to_the_resource_that_no_node_has(on_cluster):
    root = echo.options(resources={"licence": 1}).remote(1)
    reader = Reader.remote()
    reader.read.remote([echo.remote(root)])
    last = reader.read.remote([])
    until(lambda: states(on_cluster, last) == ["waiting", "blocked", "waiting", "queued"])
    assert "needs {CPU: 1, licence: 1}, which no node has" in on_cluster.command("explain", last.hex())
    assert root.hex() in on_cluster.command("list", "tasks")

    on_cluster.command("stop", root.hex())
    with pytest.raises(RayError):
        upwell.get(root)
    assert states(on_cluster, root) == ["failed"]


def test_an_actor_that_waits_for_itself_is_called_a_deadlock_and_can_be_stopped(on_cluster):
    reader = Reader.options(name="narcissus").remote()
    stuck = reader.ask_itself.remote(reader)
    until(lambda: "deadlock" in on_cluster.command("explain", stuck.hex()))
    (actor,) = (row for row in ask(on_cluster, "list", "actors") if row["name"] == "narcissus")
    on_cluster.command("stop", actor["id"])
    with pytest.raises(RayError):
        upwell.get(stuck)


def test_stopping_a_job_ends_its_script_its_tasks_and_its_actors(shared_cluster, tmp_path):
    (tmp_path / "job.py").write_text(
        "import time, upwell\n"
        "@upwell.remote\nclass Lingerer: pass\n"
        "@upwell.remote\ndef linger(): time.sleep(600)\n"
        "print('about to linger')\nactor = Lingerer.remote()\nupwell.get(linger.remote())\n"
    )

    def lingering():
        rows = ask(shared_cluster, "list", "tasks") + ask(shared_cluster, "list", "actors")
        return [row for row in rows if "linger" in row["label"].lower() and row["state"] in ("running", "idle")]

    job = shared_cluster.command("submit", tmp_path / "job.py").strip()
    until(lambda: len(lingering()) == 2)
    assert job in [row["id"] for row in ask(shared_cluster, "list", "jobs") if row["kind"] == "script"]
    until(lambda: "about to linger" in shared_cluster.command("logs"))
    shared_cluster.command("stop", job)
    until(lambda: not lingering())
    assert subprocess.run(shared_cluster.command_line("wait", job), capture_output=True).returncode == 1
    [row] = [row for row in ask(shared_cluster, "list", "jobs") if row["id"] == job]
    assert (row["kind"], row["state"], row["node"]) == ("past", "stopped", None)


def test_the_story_of_an_actor_tells_of_its_machine_s_death(own_cluster):
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    counter = Counter.remote()
    upwell.get(counter.add.remote())
    kill_node_of(own_cluster, counter)
    assert upwell.get(counter.add.remote()) == 2

    (actor,) = ask(own_cluster, "list", "actors")
    assert (actor["state"], actor["restarts"]) == ("idle", 1)
    story = own_cluster.command("explain", actor["id"])
    assert story.index("lost its node") < story.index("was restored")
    assert sorted(node["state"] for node in ask(own_cluster, "list", "nodes")) == ["down", "ready", "ready", "ready"]
    screen = own_cluster.command("top")
    assert "3 of 4 nodes up" in screen


def test_a_list_is_cut_at_its_limit(on_cluster, tmp_path):
    refs = [echo.remote(gate) for gate in [once_exists.remote(tmp_path / "go")] * 20]
    assert len(ask(on_cluster, "list", "tasks", "--limit", 7)) == 7
    (tmp_path / "go").touch()
    upwell.get(refs)


def test_errors_are_grouped_by_where_they_were_raised_and_prints_are_kept(on_cluster):
    @upwell.remote
    def grumble(number):
        print("grumbling about", number)
        raise KeyError(number)

    upwell.wait([grumble.remote(number) for number in range(10)], num_returns=10)
    (group,) = (group for group in ask(on_cluster, "top")["errors"] if "grumble" in group["function"])
    assert group["count"] == 10
    assert group["cause"].startswith("KeyError at test_watching.py:")
    assert "raise KeyError(number)" in group["traceback"]
    assert on_cluster.command("logs").count("grumbling about") == 10


def test_a_log_that_grows_is_rotated(own_cluster):
    own_cluster.up(1, 1)
    upwell.init(own_cluster.address)
    # A worker's own output goes to its driver, but its parent's goes where the node's does.
    upwell.get(upwell.remote(lambda: os.system(f"truncate --size +20M /proc/{os.getppid()}/fd/1")).remote())
    log = Path(own_cluster.nodes()[0]["log"])
    until(lambda: log.stat().st_size < 1 << 20)
    assert log.with_suffix(".log.1").stat().st_size == 16 << 20


def test_a_timeline_and_opentelemetry_have_every_task_of_a_small_program(disconnected, tmp_path):
    upwell.init(num_cpus=2)
    began = time.time()
    refs = [echo.remote(number) for number in range(20)]
    assert upwell.progress(refs + refs[:1]) == [*range(20), 0]

    upwell.timeline(tmp_path / "trace.json")
    slices = [event for event in json.loads((tmp_path / "trace.json").read_text()) if event["ph"] == "X"]
    assert {event["args"]["id"] for event in slices} == {ref.hex() for ref in refs}
    assert all(began < event["ts"] / 1e6 < time.time() for event in slices)

    exporter, provider = InMemorySpanExporter(), TracerProvider()
    provider.add_span_processor(SimpleSpanProcessor(exporter))
    upwell.export_spans(provider.get_tracer("test"))
    assert {span.attributes["upwell.id"] for span in exporter.get_finished_spans()} == {ref.hex() for ref in refs}


def test_repeated_prints_are_folded_and_counted():
    source = """
        import upwell
        upwell.get(upwell.remote(lambda: print("again\\n" * 100 + "once")).remote())
    """
    lines = [line.partition(") ") for line in run_script(source).stdout.splitlines()]
    assert [text for *_, text in lines] == ["again"] * 5 + ["once", "again"]
    assert lines[-1][0] == "(95 more times"


def test_ctrl_c_ends_a_driver_and_says_what_becomes_of_its_work(shared_cluster, tmp_path):
    source = """
        import pathlib, signal, sys, upwell, support
        signal.signal(signal.SIGINT, signal.default_int_handler)  # Tests that run in the background inherit none.
        upwell.init(sys.argv[1])
        ref = support.once_exists.remote(pathlib.Path(sys.argv[2]), "done")
        print(ref.hex(), flush=True)
        upwell.get(ref)
    """
    command = script(source, shared_cluster.address, tmp_path / "go")
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=Path(__file__).parent, **pipes) as driver:
        ref = driver.stdout.readline().strip()
        driver.send_signal(signal.SIGINT)
        assert "What was submitted goes on" in driver.communicate(timeout=PATIENCE_S)[1]
    (tmp_path / "go").touch()
    with upwell.init(shared_cluster.address):
        assert upwell.get(upwell.ObjectRef.from_hex(ref)) == "done"


def test_a_shell_completes_the_commands():
    source = "from upwell.__main__ import main; main()"
    completion = run_script(source, "completion", "bash").stdout
    attempt = completion + "\nCOMP_WORDS=(upwell expl); COMP_CWORD=1; _upwell upwell expl upwell; echo $COMPREPLY"
    assert subprocess.run(["bash"], input=attempt, capture_output=True, text=True).stdout == "explain\n"
