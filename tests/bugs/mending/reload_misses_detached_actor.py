# Bug U7122: fixed.
"""WRONG answer, silent. No fault. A job with `--pause-on-error` has a detached actor. The job pauses, a function
that the actor calls is edited, and `upwell resume --reload` says "The job goes on, with the edits". The actor keeps
the old code, and nothing says so. It should give [0, 1, 2, 30, 40, 50], or the reload should be refused. With
`--control` the actor is not detached, and is right. If the bug is in that actor, its call does not pause either: the
script does, and each `--reload` meets the same error.
"""

from tools.mending import *

SCRIPT = f"""
@ray.remote
class Server:
    def scale(self, step):
        return lab.scale(step)

@ray.remote
def rollout(step):
    lab.check(step)
    return step

server = Server.options(name="server", lifetime={None if CONTROL else "detached"!r}).remote()
print([ray.get(server.scale.remote(rollout.remote(step))) for step in range(6)])
"""


def main():
    found = mend(
        Cluster().up(), "job", SCRIPT, "def scale(step):\n    return step * 1\n", [("lab.py", "step * 1", "step * 10")]
    )
    print(f"expected [0, 1, 2, 30, 40, 50], got {found}")
    return found not in ("[0, 1, 2, 30, 40, 50]", "refused")


run(main)
