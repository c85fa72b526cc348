# Bug U7806: fixed.
"""ERROR, no fault. A task of the script calls a plain helper of the script. The helper is edited to read a table
that the script had computed. `resume --reload` says that the job goes on with the edits, and the task raises
NameError, though the edited script is right. With `--new` the helper is a new function. Right: [0, 1, 2, 30, 40,
50], or a refusal with nothing changed, as in the control, where the task itself comes to read the table.
"""

from tools.mending import *

SCRIPT = """
import upwell as ray
import lab
TABLE = list(range(20))

def scale(step):
    return step * 1

@ray.remote
def rollout(step):
    lab.check(step)
    return scale(step) + 0

print([ray.get(rollout.remote(step)) for step in range(6)])
"""


def main():
    cluster = Cluster().up(nodes=1)
    write("job/train.py", SCRIPT)
    write("job/lab.py", CHECK)
    cluster.must("submit", "--name", "job", "--pause-on-error", "--working-dir", "job", "train.py")
    assert cluster.reaches("job", "paused")
    edit("job/lab.py", "raise ValueError('bug')", "pass")
    if CONTROL:
        edit("job/train.py", "+ 0", "* TABLE[10]")
    elif "--new" in sys.argv:
        edit("job/train.py", "+ 0", "* ten()")
        edit("job/train.py", "def scale", "def ten():\n    return TABLE[10]\n\ndef scale")
    else:
        edit("job/train.py", "step * 1", "step * TABLE[10]")
    print(*cluster.upwell("resume", "job", "--reload"))
    cluster.reaches("job", "ended", seconds=8)
    print(cluster.state("job"), (log := cluster.must("logs", "job"))[-500:])
    return "NameError" in log


run(main)
