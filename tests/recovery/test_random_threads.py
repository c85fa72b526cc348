"""Random programs with threads and coroutines, through the deaths of their workers. See chaos/README.md."""

import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = [pytest.mark.program(seconds=15), pytest.mark.timeout(300)]

OPERATIONS_BY_SHIM = {
    "locks": "s_lock s_trylock s_event s_sem s_queue",
    "conditions": "s_cond",
    "simple_queues": "s_queue s_submit",
    "joins": "s_thread s_timer",
    "futures_hashes": "s_completed",
    "timeouts": "s_map s_queue s_sem",
    "sleep": "s_sleep s_lock",
    "submit": "s_get",
    "put": "s_shared_ref",
    "lookup": "s_lookup",
    "get_one": "s_get",
    "get": "s_errors",
    "wait": "s_wait",
    "futures_of_refs": "s_future a_wrapped",
}


def run_programs(options):
    command = [sys.executable, "-m", "chaos.threads", "--rounds", "1", "--seconds", "1.5", *options.split()]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("seed", [0, 6, 12])
def test_a_program_of_each_kind_is_right(seed):
    run_programs(f"--seed {seed}")


@pytest.mark.parametrize("shim", OPERATIONS_BY_SHIM)
def test_programs_are_right_without_a_shim(shim):
    kinds = "--seed 100 --width 4 --kinds threaded async plain script"
    run_programs(f"{kinds} --without-shim {shim} --operations s_report a_thread {OPERATIONS_BY_SHIM[shim]}")
