"""`upwell run`: becomes `python`, with the same arguments."""

import os
import sys

from upwell._as_ray import FOLDER

if __name__ == "__main__":
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [FOLDER, os.environ.get("PYTHONPATH")]))
    os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
