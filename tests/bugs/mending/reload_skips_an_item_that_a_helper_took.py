# Bug U7115: fixed.
"""LOST data, in silence. No fault. A script takes a sample from its buffer by a helper of its own, and then meets a
typo in the same statement. After `upwell resume --reload` the helper is run again, so that sample is never learnt.
Right: it is kept, or the reload is refused, or it names the calls that it makes again. The page also says that
"other calls are made again", but nothing tells the user which those are. journal/mending.md admits it (b9). The
control calls `popleft` in the statement itself.
"""

from tools.ext4_machines import *

JOB = """
import collections, upwell

@upwell.remote
def learn(reward):
    return reward

def sample(buffer):
    return buffer.popleft()

buffer, learnt = collections.deque({"reward": number} for number in range(4)), []
for step in range(3):
    learnt.append(upwell.get(learn.remote(%s["%s" if step == 1 else "reward"])))
print(learnt)
"""


def main():
    machines()
    job, taking = Path(SHARED, "job.py"), "buffer.popleft()" if CONTROL else "sample(buffer)"
    job.write_text(JOB % (taking, "rewrd"))
    ask("submit", "--name", "ppo", "--pause-on-error", job)
    until(lambda: "paused" in ask("list", "jobs")[1])
    job.write_text(JOB % (taking, "reward"))
    if ask("resume", "ppo", "--reload")[0]:
        return print("it is refused")
    return differs("the samples that are learnt", ask("wait", "ppo")[1].strip(), "[0, 1, 2]")


run(main)
