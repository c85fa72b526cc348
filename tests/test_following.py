"""What a user is told of a run as it goes, and how they look into a worker."""

import ctypes
import io
import re
import subprocess
import threading

import psutil

import upwell
from support import on_node, run_script, until
from upwell._driver.bars import Bars
from upwell.util import placement_group


def elsewhere(cluster):
    return on_node(cluster.other_node()["id"])


def test_what_c_code_and_subprocesses_write_on_another_node_reaches_the_driver(on_cluster, stderr):
    @upwell.remote
    class Noisy:
        def speak(self):
            subprocess.run("echo from a child >&2", shell=True, check=True)
            ctypes.CDLL(None).write(2, b"no newline", 10)

    noisy = Noisy.options(**elsewhere(on_cluster)).remote()
    upwell.get(noisy.speak.remote())
    until(lambda: re.search(r"\(Noisy pid=\d+\) from a child\n\(Noisy pid=\d+\) no newline\n", stderr()))
    assert "from a child" in on_cluster.command("logs")


def test_a_crash_names_its_signal_and_gives_the_stack(on_cluster, stderr):
    @upwell.remote(max_retries=0)
    def reckless():
        ctypes.string_at(8)

    failed = reckless.options(**elsewhere(on_cluster)).remote()
    until(lambda: re.search(r"on node \w+, has died of signal: 11 \(SIGSEGV\)", stderr()))
    until(lambda: re.search(r'test_following.py", line \d+ in reckless', stderr()))
    until(lambda: f"upwell replay {failed.hex()}" in stderr())


def test_an_exception_is_reported_only_if_nothing_reads_it(shared_cluster):
    source = """
        import contextlib, sys, upwell
        upwell.init(sys.argv[1])

        def read(ref):
            with contextlib.suppress(KeyError):
                upwell.get(ref)

        read(upwell.remote(lambda: {}["by the driver"]).remote())
        inner = upwell.remote(lambda: {}["by a task"])
        upwell.get(upwell.remote(lambda: read(inner.remote())).remote())
        read(upwell.remote(lambda _: 0).remote(upwell.remote(lambda: {}["passed on"]).remote()))
        upwell.wait([upwell.remote(lambda: {}["by nobody"]).remote()])
    """
    told = run_script(source, shared_cluster.address).stderr
    assert re.findall(r"KeyError: '(.*)'", told) == ["by nobody"]
    assert "Unhandled error" in told and "upwell replay" in told


def test_actors_and_groups_that_cannot_be_placed_and_unread_errors_are_reported_meanwhile(on_cluster, stderr):
    cpus = int(upwell.cluster_resources()["CPU"])
    kept = [upwell.remote(num_cpus=1)(type("Hog", (), {})).remote() for _ in range(cpus + 1)]
    kept += [placement_group([{"CPU": 99}]), upwell.remote(num_cpus=0)(lambda: 1 / 0).remote()]
    until(lambda: "A placement group of 1 bundle(s), with {CPU: 99} in all, would not fit" in stderr())
    until(lambda: "Unhandled error" in stderr())
    until(lambda: "The actor Hog has waited 10 s for {CPU: 1}" in stderr())


def test_submit_shows_output_while_the_job_runs_and_shows_it_once(shared_cluster, tmp_path):
    job, go = tmp_path / "job.py", tmp_path / "go"
    job.write_text(f"import os, time\nprint('é1')\nwhile not os.path.exists({str(go)!r}): time.sleep(0.01)\nprint(2)")
    command = shared_cluster.command_line("submit", "--wait", job)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as submitter:
        try:
            assert submitter.stdout.readline() == "é1\n"
        finally:
            go.touch()
        assert submitter.stdout.read() == "2\n"


def test_a_progress_bar_leaves_few_lines_in_a_log(shared_cluster):
    source = """
        import sys, upwell
        upwell.init(sys.argv[1])

        @upwell.remote
        def count():
            for done in range(1, 201):
                print(f"\\r{done}/200", end="", file=sys.stderr)
            print(file=sys.stderr)

        upwell.get(count.remote())
    """
    shown = [line.split()[-1] for line in run_script(source, shared_cluster.address).stderr.splitlines()]
    assert (shown[0], shown[-1]) == ("1/200", "200/200")
    assert len(shown) < 20


def test_progress_bars_are_drawn_in_place_in_a_terminal():
    terminal, bars = type("Terminal", (io.StringIO,), {"isatty": lambda _: True})(), Bars()
    assert [bars.sift(*update, terminal) for update in [("a", "\r1/2"), ("b", "\r1/9"), ("a", "\r2/2")]] == [[]] * 3
    bars.draw(terminal)
    assert terminal.getvalue() == "(a) 2/2\x1b[K\n(b) 1/9\x1b[K\r\x1b[A"
    assert bars.sift("a", "\nthe end\n", terminal) == ["2/2", "the end"]


def test_a_stuck_actor_on_another_node_is_found_by_its_title_its_stack_and_its_profile(on_cluster, tmp_path):
    @upwell.remote
    class Stuck:
        def deadlock(self):
            with (lock := threading.Lock()), lock:
                pass

    stuck = Stuck.options(name="stuck", **elsewhere(on_cluster)).remote()
    call = stuck.deadlock.remote()
    until(lambda: "PID" in on_cluster.command("explain", call.hex()))
    pid = int(re.search(r"PID (\d+)", on_cluster.command("explain", call.hex()))[1])
    until(lambda: psutil.Process(pid).cmdline()[-1].strip() == "Stuck.deadlock")
    for subject in ["stuck"], [call.hex()], []:
        until(lambda subject=subject: "deadlock (test_following.py:" in on_cluster.command("stack", *subject))
    on_cluster.command("profile", "stuck", "--seconds", 1, "--output", tmp_path / "graph.svg")
    graph = (tmp_path / "graph.svg").read_text()
    assert graph.startswith("<?xml") and "deadlock (test_following.py:" in graph
    assert (tmp_path / "graph.svg").stat().st_mode & 0o777 == 0o600
    upwell.kill(stuck)
