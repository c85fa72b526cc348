# Bug O7084: fixed.
"""A job with `--pause-on-error` reads a `Queue` with a timeout, and its simulator raises. The timeout runs out while
the job is paused, so the script raises `Empty`. Right: after `upwell resume` it ends with all its episodes.
"""

from tools.job_projects import *

TRAIN = """
    import os
    import ray
    from ray.util.queue import Queue

    @ray.remote
    class Simulator:
        def play(self, queue):
            assert os.path.exists("$OUT/mended")
            queue.put("episode")

    queue, simulator = Queue(), Simulator.remote()
    playing = simulator.play.remote(queue)
    with open("$OUT/episodes", "a") as file:
        print(queue.get(timeout=6), file=file)
"""


def main():
    begin(train=TRAIN)
    submit("run", "--pause-on-error")
    assert until(lambda: "paused" in command("list", "jobs")[1])
    time.sleep(0 if CONTROL else 10)
    shown = command("logs", "run")[1]
    Path(OUT, "mended").touch()
    command("resume", "run")
    return differs(("Empty" in shown, command("wait", "run")[0], lines("episodes")), (False, 0, ["episode"]))


run(main)
