# Bug M15: fixed.
"""One program has queued 40 s of half-second tasks. A colleague's program then asks for three such tasks and an
actor, and waits for most of that queue. On Ray it is served in a few seconds. It should be within 12 s, however
long the other's queue is."""

from tools.small_memory import *

SWEEP = """
import sys, time
import upwell as ray

ray.init(address=sys.argv[1])
nap = ray.remote(lambda: time.sleep(0.5))
refs = [nap.remote() for _ in range(int(sys.argv[2]))]
print("queued", flush=True)
ray.get(refs)
"""


@ray.remote
def evaluate():
    time.sleep(0.5)


@ray.remote(num_cpus=2)
class Learner:
    def ready(self):
        pass


def main():
    address = up(3, 3)
    sweep = subprocess.Popen(
        [sys.executable, "-c", SWEEP, address, "9" if CONTROL else "720"], stdout=subprocess.PIPE, text=True
    )
    sweep.stdout.readline()
    time.sleep(1)
    ray.init(address=address)
    began, learner = time.time(), Learner.remote()
    get([learner.ready.remote(), *(evaluate.remote() for _ in range(3))], 120)
    took = time.time() - began
    print(f"the second program was served after {took:.1f} s, expected under 12 s")
    return took > 12


run(main)
