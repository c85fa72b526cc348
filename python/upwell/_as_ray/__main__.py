"""`upwell run`: becomes `python`, with the same arguments."""

import os
import sys

from upwell._core.ray_libraries import FOLDER

if __name__ == "__main__":
    if is_gated := os.environ.get("UPWELL_RUN_AHEAD") == "1":
        os.environ["UPWELL_GATE"] = "1"
    early = (is_gated or os.environ.get("UPWELL_CLOCK")) and os.path.join(os.path.dirname(FOLDER), "early")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [early or None, FOLDER, os.environ.get("PYTHONPATH")]))
    os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
