# Bug O1124: fixed.
# It takes a minute or so.
"""`upwell submit --wait` is run from another machine, and ended by Ctrl-C. Its help says that "the job goes on if this
command is interrupted". But the next time that the job's learners rest for a few seconds (while it evaluates),
their GPUs are given to the next job in the queue, and are not given back. The first job stands still, and nothing
warns. (`--group`: the same for the cores of a placement group.)"""

from tools.stateful_set import *

JOB = """
import sys, time, upwell as ray
from upwell.util.placement_group import placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy as Within
ray.init()
needs = dict(num_gpus=1)
if "--group" in sys.argv:
    needs = dict(num_cpus=2, scheduling_strategy=Within(placement_group([{"CPU": 2}] * 3)))
@ray.remote(**needs)
class Learner:
    def step(self):
        return 1
learners = [Learner.remote() for _ in range(3)]
for epoch in range(int(sys.argv[1])):
    time.sleep(30 if epoch else 0)  # evaluating
    print("epoch", epoch, ray.get([learner.step.remote() for learner in learners]))
"""


def main():
    pods = Pods(3, flags="--gpus 1")
    Path("train.py").write_text(JOB)
    command = subprocess.Popen(
        [f"{BIN}/upwell", "submit", "--wait", "train.py", "2", *sys.argv[1:]],
        stdout=open("out", "w"),
        stderr=subprocess.PIPE,
        text=True,
    )
    job = command.stderr.readline().strip()
    assert until(lambda: "epoch 0" in Path("out").read_text())
    if not CONTROL:
        command.send_signal(signal.SIGINT)
    assert pods.upwell("submit", "train.py", "1000", *sys.argv[1:])[0] == 0
    status, text = pods.upwell("wait", job, seconds=100)
    print(pods.upwell("list", "actors")[1])
    print("the first job, which takes 30 s, after 100:", status, last_line(text))
    return status != 0


run(main)
