"""The worker that `upwell replay` starts. Its node is a recording, and it has the terminal."""

import faulthandler
import os
import sys

from upwell._worker.__main__ import preload
from upwell._worker.effects import nondeterminism
from upwell._worker.run import sandbox
from upwell._worker.run.serving import Worker
from upwell._worker.run.surroundings import Surroundings
from upwell._worker.steps import debugger


def main() -> None:
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "off"
    if "UPWELL_REAL_FILES" not in os.environ:
        sandbox.enter()
    faulthandler.enable()
    preload()
    streams = sys.stdout, sys.stderr
    worker = Worker(os.environ["UPWELL_SOCKET"], Surroundings())
    sys.stdout, sys.stderr = streams
    sys.breakpointhook = debugger.set_trace
    if debugger.MODE == "step":
        debugger.stop_at_first_line()
    nondeterminism.begin()
    worker.serve()


if __name__ == "__main__":
    main()
