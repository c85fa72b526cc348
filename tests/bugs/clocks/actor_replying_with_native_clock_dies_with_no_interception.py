# Bug R8: fixed.
"""On nodes without interception, an actor whose reply shows a clock that C code read dies in its replay. It should come
back."""

import os
import runpy
import sys

if "--control" not in sys.argv:
    os.environ["UPWELL_NET"] = "off"
runpy.run_path(__file__.replace("_with_no_interception.py", ".py"), run_name="__main__")
