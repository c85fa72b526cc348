# Bug A2: open.
# Symptom: "got WorkerCrashedError"
"""On nodes without interception, a task that has a command kill it never gets past that. A retry should."""

import os
import runpy
import sys

if "--control" not in sys.argv:
    os.environ["UPWELL_NET"] = "off"
runpy.run_path(__file__.replace("_with_no_interception.py", ".py"), run_name="__main__")
