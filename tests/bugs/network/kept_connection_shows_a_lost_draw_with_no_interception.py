# Bug R3201: fixed.
"""On nodes without interception, a task sends a key on a connection, and sends another after its node's death."""

import os
import runpy

os.environ["UPWELL_NET"] = "off"
runpy.run_path(__file__.replace("_with_no_interception.py", ".py"), run_name="__main__")
