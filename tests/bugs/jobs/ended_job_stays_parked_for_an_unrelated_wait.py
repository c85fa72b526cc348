# Bug O7607: fixed.
"""No fault. An ended job with 40 saved calls is parked for a few seconds' work that wants its CPUs. Meanwhile one
other program's actor waits for a card that a third program has, and neither uses a CPU. The ended job then stays
parked, with every CPU idle, for as long as that unrelated wait lasts. Right: it goes on, as in the control, where
nobody waits.
"""

from harness import *

ENDED = """
import pathlib, sys, time
import upwell as ray

@ray.remote(num_cpus=2)
class Writer:
    def write(self, number):
        time.sleep(0.5)
        pathlib.Path(folder, str(number)).touch()

folder = sys.argv[1]
writer = Writer.remote()
ray.get([writer.write.remote(number) for number in range(40)][0])
"""
HOLDER = """
import sys, time
import upwell as ray

@ray.remote(num_cpus=0, resources={"card": 1})
class Learner:
    def ready(self):
        pass

ray.init(sys.argv[1])
learner = Learner.remote()
ray.get(learner.ready.remote())
time.sleep(999)
"""


def main():
    address, folder = up(1, 2, "--resources", '{"card": 1}'), new_scratch()
    for _ in range(1 if CONTROL else 2):
        subprocess.Popen([sys.executable, "-c", HOLDER, address])
    Path(DIR, "ended.py").write_text(ENDED)
    cli("submit", "--wait", "--name", "ended", f"{DIR}/ended.py", folder)
    ray.init(address)
    get(ray.remote(lambda: None).remote(), 60)
    until(lambda: len(os.listdir(folder)) == 40, 60)
    print(cli("logs", "ended"), ray.available_resources().get("CPU"), "CPUs are free")
    return differs(len(os.listdir(folder)), 40)


run(main)
