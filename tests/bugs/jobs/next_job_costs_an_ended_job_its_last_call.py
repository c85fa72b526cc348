# Bug O7604: fixed.
"""No fault. A script asks its learner, which has the one card, to write 22 shards, a second each, and ends with 0.
The next job wants the card, so the ended job is parked. Once the next job has it nothing waits, so the ended job
counts as running again, though its learner cannot start. Its time to linger runs out while it waits (an hour by
default, 50 s here), and the saved calls are dropped. Right: the shards are written when the card is free. In the
control there is no next job.
"""

from harness import *

SCRIPT = """
import pathlib, sys, time
import upwell as ray

@ray.remote(resources={"card": 1})
class Learner:
    def work(self, seconds, path=None):
        for _ in range(seconds):
            time.sleep(1)
        path and pathlib.Path(path).write_text("weights")

learner = Learner.remote()
ray.get(learner.work.remote(int(sys.argv[1])))
for number in range(22 if sys.argv[2:] else 0):
    learner.work.remote(1, f"{sys.argv[2]}/{number}")
"""


def main():
    up(1, 2, "--resources", '{"card": 1}', "--retention-s", 50)
    Path(DIR, "train.py").write_text(SCRIPT)
    out = new_scratch()
    first = cli("submit", f"{DIR}/train.py", 0, out).strip()
    cli("wait", first)
    if not CONTROL:
        second = cli("submit", f"{DIR}/train.py", 70).strip()
        subprocess.run([UPWELL, "wait", "--dir", DIR, second], timeout=150, check=True)
    until(lambda: len(os.listdir(out)) == 22, 50)
    print(cli("logs", first), cli("list", "actors"))
    return differs(len(os.listdir(out)), 22)


run(main)
