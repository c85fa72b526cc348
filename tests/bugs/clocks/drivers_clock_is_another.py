# Bug U3: fixed.
"""A script of `upwell run` is on a machine that booted a day after the founder, and gives a task a deadline by
`time.monotonic()`. The task finds it a day past. Right: they agree, and the script's own `sitecustomize` still runs."""

from tools.hosts import *

SCRIPT = """
import asyncio, builtins
from time import monotonic
deadline = monotonic() + 600
import ray

@ray.remote
def is_in_time(deadline):
    return 0 < deadline - monotonic() <= 600

asyncio.run(asyncio.sleep(0.01))
print(ray.get(is_in_time.remote(deadline)), builtins.is_customised)
"""


def main():
    day = 0 if CONTROL else 86_400
    address = form([Host(1, older_s=day), Host(2, older_s=day), Host(3)])
    Path(DIR, "sitecustomize.py").write_text("import builtins; builtins.is_customised = True")
    os.environ["PYTHONPATH"] = DIR
    return differs(upwell("run", "--address", address, "-c", SCRIPT).stdout, "True True\n")


run(main)
