# Bug F3: fixed.
"""A call of an actor with max_concurrency=2 reads each file of an inbox and moves it to "done". Its node dies half
way. Nothing was saved ahead of the moves, so the files that were moved are never counted. No warning. Right: all 10,
as for an actor without threads."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote(max_concurrency=2)
class Dataset:
    def ingest(self, inbox, done):
        episodes = []
        for path in sorted(inbox.iterdir()):
            episodes.append(int(path.read_text()))
            path.rename(done / path.name)
            if path.name == "4":
                pause()
        return episodes


def main():
    start()
    inbox = folder("inbox")
    for i in range(10):
        (inbox / str(i)).write_text(str(i))
    dataset = Dataset.remote()
    reply = dataset.ingest.remote(inbox, folder("done"))
    pause.kill_node()
    return differs("episodes", outcome(reply), [*range(10)])


run(main)
