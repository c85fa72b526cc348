# Bug U7809: fixed.
"""An ordinary mend is refused, for a false reason. No fault. The project has a `run.py`, a launcher that uses
`subprocess` and `sys.executable`, which the job never imports or runs. The script has the word "run" in a comment.
`resume --reload` then refuses an edit to any plain function of any module: "a Python command that the job runs may
use it". In the control the comment is not there.
"""

from tools.mending import *

SCRIPT = f"""
# {"Six steps." if CONTROL else "A run of six steps."}
@ray.remote
def rollout(step):
    lab.check(step)
    return lab.reward(step)

print([ray.get(rollout.remote(step)) for step in range(6)])
"""


def main():
    cluster = Cluster().up(nodes=1)
    write(
        "job/run.py",
        "import subprocess, sys\nsubprocess.call([sys.executable, '-m', 'upwell', 'submit', 'train.py'])\n",
    )
    got = mend(cluster, "job", SCRIPT, "def reward(step):\n    return step * 1\n", [("lab.py", "* 1", "* 10")])
    if got == "refused":
        print(cluster.upwell("resume", "job", "--reload")[1])
    return differs(got, "[0, 1, 2, 30, 40, 50]")


run(main)
