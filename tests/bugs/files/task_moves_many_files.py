# Bug F3: fixed.
"""A task reads 400 files and moves each to "done". Its node dies after 300. Only the first 256 moves were saved, so
the re-run raises FileNotFoundError. Right: it returns the sum of all 400."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def ingest(inbox, done):
    total = 0
    for i, name in enumerate(sorted(os.listdir(inbox))):
        total += int((inbox / name).read_text())
        os.rename(inbox / name, done / name)
        if i == 300:
            pause()
    return total


def main():
    start()
    inbox = folder("inbox")
    for i in range(400):
        (inbox / f"{i:03}").write_text("1")
    job = ingest.remote(inbox, folder("done"))
    pause.kill_node()
    return differs("sum", outcome(job), 400)


run(main)
