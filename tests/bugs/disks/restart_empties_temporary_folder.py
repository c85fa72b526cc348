# Bug F125: fixed.
"""An actor appends to a file in the temporary folder, which is emptied with no reboot, as a container's restart may do.
Its replay leaves out those writes. Right: the file has each once."""

from harness import *
from tools.pauses import *


@ray.remote
class Spool:
    def add(self, pause=None):
        if pause:
            pause()
        with open(path := os.path.join(os.environ["TMPDIR"], "spool"), "a") as file:
            file.write("x")
        return os.path.getsize(path)


def main():
    os.environ["TMPDIR"] = f"{DIR}/shared/tmp"
    start(1)
    temporary = folder("tmp")
    spool = Spool.remote()
    get([spool.add.remote() for _ in range(3)])
    last = spool.add.remote(pause := Pause(DIR))
    pause.wait()
    (temporary / "spool").unlink()
    pause.kill_worker()
    return differs("size", outcome(last), 4)


run(main)
