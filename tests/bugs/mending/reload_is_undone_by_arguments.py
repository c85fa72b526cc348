# Bug U7118: fixed.
"""WRONG answer, silent. No fault. A script defines a policy, as a class or a function, and passes it to tasks or to
an actor. The job pauses, the policy is edited, and `upwell resume --reload` says "The job goes on, with the edits".
The old policy goes on: - An actor that is given one `put` instance runs the edit for one call. The next call's
argument puts the old methods back. - Tasks that are given that instance never run the edit. - Calls that were queued
with a script's function as their argument run the old function, and so does the failed call. Each should give [0, 1,
2, 30, 40, 50], or `--reload` should refuse. With `--control` the policy is in a module, and all three are right.
"""

from tools.mending import *

POLICY = """
class Policy:
    def act(self, step):
        lab.check(step)
        return step * 1

def policy(step):
    lab.check(step)
    return step * 1
"""
USERS = """
@ray.remote
class Simulator:
    def act(self, given, step):
        return given.act(step)
    def call(self, given, step):
        return given(step)

@ray.remote
def rollout(given, step):
    return given.act(step)
"""
USES = {
    "actor": (
        "a, p = Simulator.remote(), ray.put(Policy())\nprint([ray.get(a.act.remote(p, step)) for step in range(6)])\n"
    ),
    "tasks": "p = ray.put(Policy())\nprint([ray.get(rollout.remote(p, step)) for step in range(6)])\n",
    "queued": "a = Simulator.remote()\nprint(ray.get([a.call.remote(policy, step) for step in range(6)]))\n",
}


def main():
    cluster, found = Cluster().up(), {}
    head, lab = ("from lab import Policy, policy\n", POLICY.replace("lab.", "")) if CONTROL else (POLICY, "")
    for name, use in USES.items():
        found[name] = mend(
            cluster, name, head + USERS + use, lab, [("lab.py" if CONTROL else "train.py", "step * 1", "step * 10")]
        )
    print(found)
    return any(it not in ("[0, 1, 2, 30, 40, 50]", "refused") for it in found.values())


run(main)
