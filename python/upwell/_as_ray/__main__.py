"""`upwell run`: becomes `python`, with the same arguments."""

import os
import sys

from upwell._core.ray_libraries import FOLDER

if __name__ == "__main__":
    clock = os.environ.get("UPWELL_CLOCK") and os.path.join(os.path.dirname(FOLDER), "clock")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [clock, FOLDER, os.environ.get("PYTHONPATH")]))
    os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
