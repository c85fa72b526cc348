# Bug F351: fixed.
"""An actor moves each batch from an inbox to the temporary folder, adds it up and removes it. A reboot empties that
folder. The replay took a new batch from the inbox, and removed it unread. Right: it is still there, and is counted."""

from harness import *
from tools.pauses import *
import uuid


@ray.remote
class Importer:
    total = 0

    def take(self, inbox):
        if not os.path.exists(f"{inbox}/batch"):
            return "inbox is empty"
        shutil.move(f"{inbox}/batch", work := os.path.join(os.environ["TMPDIR"], "batch"))
        with open(work) as file:
            self.total += int(file.read())
        os.remove(work)
        return self.total

    def idle(self, pause):
        pause()


def main():
    os.environ["TMPDIR"] = f"{DIR}/shared/tmp"
    start(1)
    folder("tmp")
    inbox, actor = folder("inbox"), Importer.remote()
    (inbox / "batch").write_text("1")
    assert get(actor.take.remote(str(inbox))) == 1
    last = actor.idle.remote(pause := Pause(place := folder("pause")))
    pause.wait()
    (inbox / "batch").write_text("100")
    if not CONTROL:
        (place / "boot").write_text(f"{uuid.uuid4()}\n")
        subprocess.run(["mount", "--bind", place / "boot", "/proc/sys/kernel/random/boot_id"], check=True)
    pause.kill_worker()
    outcome(last)
    got = os.listdir(inbox), os.listdir(os.environ["TMPDIR"]).count("batch"), outcome(actor.take.remote(str(inbox)))
    return differs("inbox, batches in tmp, total", got, (["batch"], 0, 101))


run(main)
