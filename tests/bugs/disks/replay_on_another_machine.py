# Bug F5: fixed.
"""A task passes on each message that exists, and removes it. It is replayed on a machine with another boot ID, as on
any real cluster. There `exists` is asked afresh, though the rest is replayed. Right: the task returns all 10
messages, and the actor has each once."""

from harness import *
from tools.pauses import *

import uuid

pause = Pause(DIR)


@ray.remote
def forward(inbox, ledger):
    sent = []
    for i in range(10):
        if (inbox / f"{i}.txt").exists():
            sent.append(int((inbox / f"{i}.txt").read_text()))
            (inbox / f"{i}.txt").unlink()
            ray.get(ledger.add.remote(sent[-1]))
        if i == 4:
            pause()
    return sent


def main():
    start()
    inbox = folder("inbox")
    for i in range(10):
        (inbox / f"{i}.txt").write_text(str(i))
    ledger = Ledger.remote()
    job = forward.remote(inbox, ledger)
    pause.wait()
    (boot_id := folder("machine") / "boot_id").write_text(f"{uuid.uuid4()}\n")
    subprocess.run(
        ["mount", "--bind", boot_id, "/proc/sys/kernel/random/boot_id"], check=True
    )  # In this case's namespace only.
    pause.kill_node()
    return differs("result and actor", (outcome(job), outcome(ledger.read.remote())), ([*range(10)], [*range(10)]))


run(main)
