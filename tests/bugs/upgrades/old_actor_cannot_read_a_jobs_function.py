# Bug O1107: fixed.
"""A detached actor that came through the upgrade from a snapshot is given a function by a submitted script, and that
function calls one of the script's remote functions. The call fails with "An argument could not be unpickled: Can't
get attribute '_numbered'", and does so for as long as the actor lives. The same job worked before the upgrade, and
should work after it."""

from tools.operating import *

BEFORE = """
import ctypes

@ray.remote(checkpoint="snapshot")
class Runner:
    def seed(self):  # as a native simulator does
        ctypes.CDLL(None).getrandom(seed := ctypes.create_string_buffer(8), 8, 0)
        return seed.raw
    def apply(self, function, *arguments):
        return function(*arguments)

ray.get(Runner.options(name="runner", lifetime="detached").remote().seed.remote())
"""
JOB = """
import upwell as ray

@ray.remote
def square(x):
    return x * x

def total(n):
    return sum(ray.get([square.remote(x) for x in range(n)]))

print(ray.get(ray.get_actor("runner", namespace="app").apply.remote(total, 4)))
"""


def main():
    cluster = Upgradable().up()
    cluster.script(BEFORE)
    Path("job.py").write_text(JOB)
    assert "14" in cluster.must("submit", "--wait", "job.py").split()
    cluster.upgrade()
    status, text = cluster.upwell("submit", "--wait", "job.py")
    print(
        f"expected 14 and status 0, got status {status}:",
        next((it for it in text.splitlines() if "unpickled: A" in it), last_line(text))[:200],
    )
    return status != 0 or "14" not in text.split()


run(main)
