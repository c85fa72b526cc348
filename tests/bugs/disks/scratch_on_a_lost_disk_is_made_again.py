# Bug F1: fixed.
"""Right today, and must stay so. A task writes scratch files on its machine's own disk, and reads them later. That
disk is lost with the node. Right: the replay makes the files again, although the log says that they were written.
One is by C, for which the task is given a savepoint, and that has to be passed over."""

from harness import *
from tools.pauses import *

import ctypes

pause = Pause(DIR)


@ray.remote
def sort_in_parts(disk, ledger):
    (scratch := disk / "parts").mkdir()
    library = ctypes.CDLL(None)
    library.close(library.open(bytes(scratch / "index"), os.O_RDWR | os.O_CREAT, 0o644))
    for i in range(10):
        (scratch / str(i)).write_text(str(i))
        ray.get(ledger.add.remote(i))
        if i == 4:
            pause()
    (scratch / "index").unlink()
    return [int((scratch / str(i)).read_text()) for i in range(10)]


def main():
    start()
    disk = folder("local")
    subprocess.run(["mount", "-t", "tmpfs", "first", disk], check=True)  # In this case's namespace only.
    job = sort_in_parts.remote(disk, Ledger.remote())
    pause.wait()
    if not CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "second", disk], check=True)
    pause.kill_node()
    result = outcome(job)
    while os.path.ismount(disk):
        subprocess.run(["umount", "--lazy", disk], check=True)
    return differs("parts", result, [*range(10)])


run(main)
