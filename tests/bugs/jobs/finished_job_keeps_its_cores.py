# Bug O4350: fixed.
"""A trainer's simulators are blocked on a full buffer when its script ends. They hold their CPUs for good, with no
warning, so the next job never starts. They should give way within seconds, and end with the job's deletion."""

from tools.commands import *

JOB = """
    import sys
    import ray
    from ray.util.queue import Queue

    @ray.remote(num_cpus=1)
    class Simulator:
        def run(self, buffer, count):
            for number in range(count):
                buffer.put(number)

    buffer = Queue(maxsize=8, actor_options={"num_cpus": 0})
    simulators = [Simulator.remote() for _ in range(6)]
    for simulator in simulators:
        simulator.run.remote(buffer, int(sys.argv[1]))
    for _ in range(60):
        buffer.get()
"""


def main():
    start(3, 2)
    assert command("submit", "--wait", "--dir", DIR, script("job.py", JOB), 10 if CONTROL else 10**6)[0] == 0
    started, _ = ray.wait([ray.remote(lambda: None).remote()], timeout=45)
    cli("delete", "job.py")
    return differs((len(started), bool(until(lambda: cli("list", "actors", "--json").strip() == "[]"))), (1, True))


run(main)
