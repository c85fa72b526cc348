# Bug F85: fixed.
"""A task that may have no snapshot starts a process, which adds a line to a table and works on. The worker dies, the
process is started again, and nothing was said. Right: it raises, and the table has the line once."""

from harness import *
from tools.pauses import *

import io
import multiprocessing

pause = Pause(DIR)


@ray.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}})
def launch(table):
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(2)
    child = context.Process(target=lambda: (os.system(f"echo row >> {table}"), barrier.wait(), barrier.wait()))
    child.start()
    barrier.wait()
    pause()
    barrier.wait()
    child.join()


def main():
    start(1)
    with contextlib.redirect_stderr(io.StringIO()) as said:
        task = launch.remote(table := folder("runs") / "table")
        pause.wait()
        was_quiet = "twice" not in said.getvalue()
        pause.kill_worker()
        was_told = CONTROL or until(lambda: "may change files twice" in said.getvalue())
    got = str(outcome(task)).partition(":")[0], was_quiet, was_told, table.read_text()
    return differs("outcome", got, ("None" if CONTROL else "NondeterminismError", True, True, "row\n"))


run(main)
