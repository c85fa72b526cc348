# Bug F1: fixed.
"""An actor with 8 MB of state rotates a file, and goes on writing. All its calls are answered, and then its node
dies. The replay moves the new file over the old one. Right: both files hold what they held before the failure."""

from harness import *
from tools.pauses import *


@ray.remote
class Recorder:
    def __init__(self, logs):
        self.logs, self.weights = logs, np.random.rand(1_000_000)

    def note(self, line):
        with open(self.logs / "current.log", "a") as log:
            log.write(line + "\n")

    def rotate(self):
        os.replace(self.logs / "current.log", self.logs / "previous.log")

    def ping(self):
        return "up"


def main():
    start()
    logs = folder("logs")
    (logs / "current.log").write_text("yesterday\n")
    recorder = Recorder.remote(logs)
    get(recorder.ping.remote())
    node = node_of("actors", "Recorder")
    get([recorder.rotate.remote(), recorder.note.remote("today")])
    kill(node)
    got = outcome(recorder.ping.remote()), {path.name: path.read_text() for path in sorted(logs.iterdir())}
    return differs("files", got, ("up", {"current.log": "today\n", "previous.log": "yesterday\n"}))


run(main)
