# Bug R511: open.
# Symptom: "got [(-1, False)"
"""On nodes without interception, an output snapshot makes a native wait return `EINTR`. It should run to its
timeout."""

import os
import runpy
import sys

if "--control" not in sys.argv:
    os.environ["UPWELL_NET"] = "off"
runpy.run_path(__file__.replace("_with_no_interception.py", ".py"), run_name="__main__")
