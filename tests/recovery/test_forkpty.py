"""A fork onto a terminal waits for no snapshot while the interpreter has taken its locks."""

import os
import pty
import sys

import pytest

import upwell
from support import PATIENCE_S


@upwell.remote
class Forker:
    def fork_beside(self, kind):
        from upwell._core.process import process, thread
        from upwell._worker.replay import entropy

        output_snapshots, real = process.end_output_snapshots.__self__, entropy.draw

        def draw_for_child(*args):
            """It comes after the fork has passed the gate."""
            entropy.draw = real
            output_snapshots._cover(False) if kind == "cut" else output_snapshots._obstacle.__self__._interrupt(
                thread.run
            )
            return real(*args)

        output_snapshots.take_now()
        entropy.draw = draw_for_child
        pid, master = pty.fork()
        if not pid:
            os._exit(3 if all(map(os.isatty, range(3))) else 1)
        status = os.waitpid(pid, 0)[1]
        os.close(master)
        return entropy.draw is real, os.waitstatus_to_exitcode(status)


@pytest.mark.skipif(sys.version_info < (3, 13), reason="its forks leave the list of threads unlocked")
@pytest.mark.parametrize("kind", ["cut", "image"])
def test_a_snapshot_that_is_due_in_the_middle_of_it(on_cluster, kind):
    assert upwell.get(Forker.remote().fork_beside.remote(kind), timeout=PATIENCE_S) == (True, 3)
