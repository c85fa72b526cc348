"""Each program of `matrix.py` is killed, and must end with just the keys that it has shown, and with no warning.

These cover every pair of choices. `make test-matrix` runs all.
"""

import functools
import os
import socket
import subprocess

import cloudpickle
import psutil
import pytest

import upwell
from interception import matrix
from support import here, on_node, until

PROGRAMS = matrix.everything() if os.environ.get("WHOLE_MATRIX") else matrix.covering_pairs()
BESIDE_A_CONNECTION = (
    [it for it in PROGRAMS if it.option == "default" and it.runner not in ("script", "child")]
    if os.environ.get("WHOLE_MATRIX")
    else [matrix.Program("task", "default", "race", it, "after") for it in ("append", "file", "native", "row")]
)
SCRIPT = "import pickle, sys, upwell; upwell.init(); print(*pickle.loads(bytes.fromhex(sys.argv[1]))())"


def start(testbed, program, step):
    """Returns what waits for its keys."""
    place = on_node(next(it["NodeID"] for it in upwell.nodes() if it["NodeID"] != here()), soft=True)
    of_task, of_actor = (options | place for options in matrix.OPTIONS[program.option])
    if program.runner in matrix.TASKS:
        result = upwell.remote(**of_task)(matrix.TASKS[program.runner]).remote(step)
        return lambda: upwell.get(list(result) if program.runner == "generator" else result)
    if program.runner == "script":
        (path := step.args[0] / "script.py").write_text(SCRIPT)
        job = testbed.cluster.command("submit", path, cloudpickle.dumps(functools.partial(matrix.in_turn, step)).hex())
        wait = testbed.cluster.command_line("wait", job.strip())
        return lambda: subprocess.run(wait, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout.split()
    of_actor |= {"max_concurrency": 2} if program.runner == "threaded_actor" else {}
    actor = upwell.remote(**of_actor)(
        matrix.AsyncStepper if program.runner == "async_actor" else matrix.Stepper
    ).remote()
    first, second = upwell.get(actor.step.remote(step, 0)), actor.step.remote(step, 1)

    def finish():
        replies = [first, upwell.get(second), upwell.get(actor.step.remote(step, 2))]
        assert replies == [replies[-1][:count] for count in (1, 2, 3)]
        return replies[-1]

    return finish


def check(testbed, folder, program, step):
    (folder / "shown").mkdir()
    ledger = matrix.Ledger.options(**on_node(here(), soft=True)).remote()
    finish = start(testbed, program, functools.partial(step, folder, ledger))
    until((folder / "pid").is_symlink)
    ancestors = {it.pid for it in psutil.Process(int(os.readlink(folder / "pid"))).parents()}
    testbed.kill_node(next(node["id"] for node in testbed.cluster.nodes() if node["pid"] in ancestors))
    (folder / "killed").touch()
    keys = finish()
    assert len(keys) == matrix.KEYS and keys == program.shown(folder, ledger)


@pytest.mark.program(seconds=4)
@pytest.mark.parametrize("program", PROGRAMS, ids="-".join)
def test_it_ends_with_the_keys_that_it_has_shown(testbed, folder, program, matrix_by_value):
    check(testbed, folder, program, program.step)


@pytest.mark.program(seconds=4)
@pytest.mark.parametrize("program", BESIDE_A_CONNECTION, ids="-".join)
def test_so_it_does_if_its_snapshots_are_partial(testbed, folder, program, matrix_by_value):
    with socket.create_server(("127.0.0.1", 0)) as server:
        check(testbed, folder, program, functools.partial(program.step, server=server.getsockname()))
    assert [it for it in testbed.warnings() if "a connection to" not in it] == []
