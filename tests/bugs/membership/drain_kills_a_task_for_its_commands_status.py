# Bug S7212: fixed.
"""ERROR, with no fault. A node is drained by a SIGTERM to it alone, and lets a task with `max_retries=0` finish. But
that runs a command which exits with 143 by itself. Its worker takes that for the machine's shutdown, so the task begins
again, and raises. It should run once and return the status. In the control that is 1.
"""

from harness import *
from harness import _pids
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as Near

STATUS = 1 if CONTROL else 143


@ray.remote(max_retries=0)
def experiment(folder, command):
    with ray.unrecorded():
        tempfile.mkstemp(dir=folder)
    time.sleep(5)
    return subprocess.run(command, cwd=folder, capture_output=True).returncode


def main():
    start(4, 2)
    victim, folder = next(it for it in _pids if it != ray.get_runtime_context().get_node_id()), new_scratch()
    ref = experiment.options(scheduling_strategy=Near(victim, True)).remote(folder, ["sh", "-c", f"exit {STATUS}"])
    until(lambda: os.listdir(folder))
    os.kill(_pids[victim], signal.SIGTERM)
    try:
        outcome = get(ref, 60)
    except ray.exceptions.RayError as error:
        outcome = type(error).__name__
    return differs((outcome, len(os.listdir(folder))), (STATUS, 1))


run(main)
