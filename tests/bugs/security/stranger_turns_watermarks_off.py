# Bug X3: fixed.
"""Another user makes the folder in /dev/shm where a node would keep its watermarks. The node keeps none, so after a
kill the cluster waits as after a power cut. It should keep them in a folder of its own, and find them again."""

from tools.strangers import *

SHM = Path("/dev/shm")


def main():
    subprocess.run(["mount", "-t", "tmpfs", "shm", SHM], check=True)  # Only in this program's namespace.
    if not CONTROL:
        for name in "upwell-0", "upwell-0.0":
            assert as_stranger((SHM / name).mkdir) is None
    up(1)
    first, (node,) = list(SHM.glob("*/*")), map(psutil.Process, harness._pids.values())
    node.kill()
    assert until(lambda: not node.is_running() or node.status() == psutil.STATUS_ZOMBIE)
    up(1)
    again = list(SHM.glob("*/*"))
    owners = [path.parent.stat().st_uid for path in again]
    cli("down")
    return differs((owners, again, list(SHM.glob("*/*"))), ([0], first, []))


run(main)
