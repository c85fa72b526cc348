# Bug F125: fixed.
"""An actor runs a command that appends to a ledger, with its output in the temporary folder, which a reboot empties.
An attempt at a fix ran the commands again. Right: the ledger has each line once."""

from harness import *
from tools.pauses import *
import uuid


@ray.remote
class Runner:
    def run(self, root, line):
        with open(os.path.join(os.environ["TMPDIR"], "log"), "a") as log:
            subprocess.run(["./post", line], cwd=root, stdout=log, check=True)

    def idle(self, pause):
        pause()


def main():
    os.environ["TMPDIR"] = f"{DIR}/shared/tmp"
    start(1)
    temporary, root, actor = folder("tmp"), folder("data"), Runner.remote()
    (root / "post").write_text(f"#!/bin/sh\necho $1 >> {folder('db')}/ledger; echo posted\n")
    (root / "post").chmod(0o755)
    get([actor.run.remote(str(root), it) for it in "ab"])
    last = actor.idle.remote(pause := Pause(place := folder("pause")))
    pause.wait()
    (temporary / "log").unlink()
    if not CONTROL:
        (place / "boot").write_text(f"{uuid.uuid4()}\n")
        subprocess.run(["mount", "--bind", place / "boot", "/proc/sys/kernel/random/boot_id"], check=True)
    pause.kill_worker()
    outcome(last)
    return differs("ledger", Path(DIR, "shared/db/ledger").read_text().split(), ["a", "b"])


run(main)
