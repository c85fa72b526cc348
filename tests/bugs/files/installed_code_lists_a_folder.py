# Bug F5: fixed.
"""A task drains an inbox with a helper from the user's own package, which is installed. The helper's `listdir` is
not recorded, as it would be in a checkout, so the replay sees only what is left. Right: the task returns all 10
messages, and the actor has each once."""

from harness import *
from tools.pauses import *

PACKAGE = """
import os

def drain(inbox):
    for name in sorted(os.listdir(inbox)):
        with open(os.path.join(inbox, name)) as file:
            message = int(file.read())
        os.remove(os.path.join(inbox, name))
        yield message
"""
pause = Pause(DIR)


@ray.remote
def forward(installed, inbox, ledger):
    sys.path.append(str(installed))
    import mailroom

    sent = []
    for message in mailroom.drain(inbox):
        ray.get(ledger.add.remote(message))
        sent.append(message)
        if message == 4:
            pause()
    return sent


def main():
    start()
    installed = folder("lib/site-packages")
    (installed / "mailroom.py").write_text(PACKAGE)
    inbox = folder("inbox")
    for i in range(10):
        (inbox / f"{i}.txt").write_text(str(i))
    ledger = Ledger.remote()
    job = forward.remote(installed, inbox, ledger)
    pause.kill_node()
    return differs("result and actor", (outcome(job), outcome(ledger.read.remote())), ([*range(10)], [*range(10)]))


run(main)
