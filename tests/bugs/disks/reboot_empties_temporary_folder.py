# Bug F125: fixed.
"""An actor appends to a file in the temporary folder, which a reboot empties. Its replay leaves out those writes, since
the disk is the same. Right: the file has each once, whether the folder was emptied or not."""

from harness import *
from tools.pauses import *

import uuid

BOOT = "/proc/sys/kernel/random/boot_id"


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
    sizes = []
    for is_emptied in True, False:
        spool = Spool.remote()
        get([spool.add.remote() for _ in range(3)])
        last = spool.add.remote(pause := Pause(place := folder(str(is_emptied))))
        pause.wait()
        (place / "boot").write_text(f"{uuid.uuid4()}\n")
        subprocess.run(["mount", "--bind", place / "boot", BOOT], check=True)
        if is_emptied:
            (temporary / "spool").unlink()
        pause.kill_worker()
        sizes.append(outcome(last))
        ray.kill(spool)
    return differs("sizes", sizes, [4, 8])


run(main)
