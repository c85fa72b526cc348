# Bug S7001: fixed.
"""LOST. It takes no fault, and default settings. The documents were changed to allow this. Seen: a submitted script
hands thirty shards to a writer, asks a learner for one slow checkpoint, and ends with status 0. Ten seconds later
both actors are ended. Two thirds of the shards, and the checkpoint, are never written. Right: all are, as with
`--linger-s inf` (the control), as in 0.2.0, and as for the same script when it is not submitted.
"""

from harness import *

SCRIPT = """
import pathlib, sys, time
import upwell as ray

@ray.remote
class Writer:
    def write(self, name, seconds):
        time.sleep(seconds)
        pathlib.Path(folder, name).write_text(name)

folder = sys.argv[1]
writer, learner = Writer.remote(), Writer.remote()
for number in range(30):
    writer.write.remote(f"shard-{number}", 1)
learner.write.remote("checkpoint", 25)
"""


def main():
    up()
    out, script = tempfile.mkdtemp(dir=DIR), os.path.join(DIR, "train.py")
    with open(script, "w") as file:
        file.write(SCRIPT)
    cli("submit", "--wait", *["--linger-s", "inf"] * CONTROL, script, out)
    deadline = time.time() + 70
    while len(os.listdir(out)) < 31 and time.time() < deadline:
        time.sleep(0.5)
    names = os.listdir(out)
    print(
        f"{sum('shard' in name for name in names)} of 30 shards, and "
        f"{'the' if 'checkpoint' in names else 'no'} checkpoint"
    )
    return len(names) < 31


run(main)
