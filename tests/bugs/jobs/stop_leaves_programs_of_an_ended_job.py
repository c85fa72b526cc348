# Bug O7: fixed.
"""A submitted script and its tasks, on every node, start programs with no variables, and end. `upwell stop JOB` leaves
those running. It should end them, but not a detached actor's, nor another job's."""

from tools.commands import *

JOB = """
    import os, sys, upwell
    from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

    def start(name):
        os.system(f"env -i sleep {name} > /dev/null 2>&1 &")

    @upwell.remote
    class Service:
        def serve(self):
            start(700)
            upwell.get(upwell.remote(start).remote(700))

    start(sys.argv[1])
    for node in upwell.nodes():
        there = NodeAffinitySchedulingStrategy(node["NodeID"], soft=False)
        upwell.get(upwell.remote(scheduling_strategy=there)(start).remote(sys.argv[1]))
    upwell.get(Service.options(lifetime="detached").remote().serve.remote())
"""


def sleepers():
    commands = [process.info["cmdline"] for process in psutil.process_iter(["cmdline"])]
    return [commands.count(["sleep", name]) for name in ("601", "602", "700")]


def main():
    up(2)
    jobs = [command("submit", "--wait", "--dir", DIR, script("job.py", JOB), name)[2] for name in (601, 602)]
    assert until(lambda: sleepers() == [3, 3, 4]), (sleepers(), jobs)
    status, _, _ = command("stop", jobs[0].split()[0], "--dir", DIR)
    return differs((status, sleepers()), (0, [0, 3, 4]))


run(main)
