# Bug R7702: fixed.
"""LOST group: its collectives raise for good. One ordinary fault: a member's worker is killed, or its node. Two
actors with `max_concurrency=2` (async ones do likewise) form a group by `ray.util.collective`, and get one call at a
time. After one is killed, both raise "Connection closed by peer" in that call and every later one. Right: both are
replayed and form the group again, as they do without `max_concurrency` (`--plain`), and as threaded ones do that
call `init_process_group` themselves. M16 does not list such members. The control kills nothing.
"""

from tools.ray_libraries import *

PROGRAM = """
    import os, sys, time
    from pathlib import Path
    import ray, torch
    import ray.util.collective as collective

    @ray.remote(num_cpus=1, **({} if "--plain" in sys.argv else {"max_concurrency": 2}))
    class Rank:
        def join(self, rank):
            collective.init_collective_group(2, rank, "gloo", "learners")
            return os.getpid()

        def step(self, pause_s=0):
            time.sleep(pause_s)
            collective.allreduce(total := torch.ones(1), "learners")
            return total.item()

    def outcome(ref):
        try:
            return ray.get(ref, timeout=70)
        except Exception as error:
            return type(error).__name__

    ranks = [Rank.remote() for _ in range(2)]
    pids = ray.get([rank.join.remote(place) for place, rank in enumerate(ranks)])
    assert ray.get([rank.step.remote() for rank in ranks]) == [2, 2]
    refs = [ranks[0].step.remote(), ranks[1].step.remote(2)]
    time.sleep(1)
    if "--control" not in sys.argv:
        os.kill(pids[1], 9)
    totals = list(map(outcome, refs))
    totals += map(outcome, [rank.step.remote() for rank in ranks])
    Path(os.environ["WORK"], "totals").write_text("\\n".join(map(str, totals)))
"""


def main():
    cluster(3)
    finish(launch("run", PROGRAM, *sys.argv[1:]), 200)
    return differs(lines("totals"), ["2.0"] * 4)


run(main)
