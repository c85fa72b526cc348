# Bug O7084: fixed.
"""ERROR that ends a job, with no fault. A simulator puts an episode into a `ray.util.queue.Queue` every 20 s, and
the script takes each with `get(timeout=35)`. An urgent job of 25 s parks it. Seen: `Queue.get` raises `Empty`, and
the job fails. With five episodes a second and a timeout of 20 s, it did so in 3 runs of 4. Right: it ends with all
its episodes. The control has no urgent job.
"""

from tools.job_projects import *

TRAIN = """
    import time
    import ray
    from ray.util.queue import Queue

    @ray.remote(num_cpus=1)
    class Simulator:
        def loop(self, queue):
            for number in range(3):
                time.sleep(20 * bool(number))
                queue.put(number)

    queue, simulator = Queue(), Simulator.remote()
    simulator.loop.remote(queue)
    for _ in range(3):
        with open("$OUT/episodes", "a") as file:
            print(queue.get(timeout=35), file=file)
"""


def main():
    begin(train=TRAIN, urgent="import time\ntime.sleep(25)\n")
    submit("run", "--cpus", 6)
    assert until(lambda: lines("episodes"))
    CONTROL or submit("urgent", "--cpus", 6, "--priority", 10, script="urgent.py")
    status, _ = command("wait", "run", timeout=180)
    print("exit status", status, "with", len(lines("episodes")), "of 3 episodes")
    return status != 0


run(main)
