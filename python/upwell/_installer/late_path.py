"""Each environment has a copy of this, which its Python runs as it starts.

It puts the node's own `PYTHONPATH` behind the packages that were asked for.
"""

import os
import sys

VARIABLE = "UPWELL_LATE_PATH"

if __name__ == "_upwell_late_path":
    sys.path.sort(key=os.environ.get(VARIABLE, "").split(os.pathsep).__contains__)
