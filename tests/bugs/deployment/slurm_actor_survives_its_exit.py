# Bug O141: fixed.
"""Under `upwell slurm`, `sys.exit()` in an actor does not end it. The method is run four times, and the actor lives on.
It should die. Slurm's variables stand in for srun. The control runs on a cluster from `upwell up`."""

from tools.commands import *

TRAIN = """
    import sys
    import ray

    @ray.remote
    class Worker:
        def ping(self):
            return "alive"

        def quit(self):
            sys.exit(0)

    worker = Worker.remote()
    for ref in worker.quit.remote(), worker.ping.remote():
        try:
            print(ray.get(ref))
        except Exception as error:
            print(type(error).__name__)
"""


def main():
    name = script("train.py", TRAIN)
    if CONTROL:
        up()
        status, out, _ = command("run", "--dir", DIR, name)
    else:
        status, out, _ = finish([srun_task(rank, 3, name) for rank in range(3)][0])
    print(f"status {status}, output {out.split()}; expected ActorDiedError twice")
    return (status, out.split()) != (0, ["ActorDiedError"] * 2)


run(main)
