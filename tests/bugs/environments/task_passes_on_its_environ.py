# Bug C6: fixed.
"""A submitted script gives its work `dict(os.environ)` as `env_vars`, to pass on its settings. That has the name of its
own node's socket, so workers of other nodes look for theirs in vain, and the work never starts. It should run."""

from tools.commands import *

JOB = """
    import os
    import upwell as ray
    from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

    os.environ["SETTING"] = "on"
    ray.init(runtime_env={"env_vars": dict(os.environ)})

    @ray.remote
    def read():
        return os.environ["SETTING"]

    places = [NodeAffinitySchedulingStrategy(node["NodeID"], soft=False) for node in ray.nodes()]
    print(*ray.get([read.options(scheduling_strategy=place).remote() for place in places]))
"""


def main():
    up()
    status, out, said = command("submit", "--dir", DIR, "--wait", script("job.py", JOB), timeout=40)
    print(f"status {status}, output {out!r}; expected 0 and three times on\n{said}")
    return (status, out) != (0, "on on on\n")


run(main)
