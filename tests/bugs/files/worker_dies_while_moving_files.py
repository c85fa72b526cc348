# Bug F3: fixed.
"""An actor's call reads each file of an inbox and moves it to "done". Its worker dies half way. The re-run lists
only what is left, so the files that were moved are never counted. Right: all 10 are counted, as when the whole node
dies."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
class Dataset:
    def __init__(self):
        self.episodes = []

    def ingest(self, inbox, done):
        for path in sorted(inbox.iterdir()):
            self.episodes.append(int(path.read_text()))
            path.rename(done / path.name)
            if path.name == "4":
                pause()
        return self.episodes


def main():
    start()
    inbox = folder("inbox")
    for i in range(10):
        (inbox / str(i)).write_text(str(i))
    dataset = Dataset.remote()
    reply = dataset.ingest.remote(inbox, folder("done"))
    pause.kill_worker()
    return differs("episodes", outcome(reply), [*range(10)])


run(main)
