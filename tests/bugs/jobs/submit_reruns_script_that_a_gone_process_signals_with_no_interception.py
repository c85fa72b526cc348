# Bug O17: open, now and then.
# Symptom: "got 0, expected 143"
"""On nodes without interception, a script that is ended by a signal from a process that has exited is run again. It
should end with that signal."""

import os
import runpy
import sys

if "--control" not in sys.argv:
    os.environ["UPWELL_NET"] = "off"
runpy.run_path(__file__.replace("_with_no_interception.py", ".py"), run_name="__main__")
