"""Kills a task's worker again and again while its children fill a table, wherever they then stand."""

from harness import *
from tools.pauses import *

ROWS = 24


def _count(table):
    return len(table.read_bytes().split()) if table.exists() else 0


def _kill_workers():
    import harness

    for process in [it for pid in harness._pids.values() for it in psutil.Process(pid).children(recursive=True)]:
        with contextlib.suppress(psutil.Error):
            if not CONTROL and psutil.Process(process.ppid()).ppid() in harness._pids.values():
                process.kill()


def through_deaths(name, work):
    """`work` runs in a folder of its own, and adds the `ROWS` to the file `table`. Returns its outcome and those."""
    place = folder(name)

    @ray.remote(max_retries=50)
    def task():
        os.chdir(place)
        return work()

    ref, table = task.remote(), place / "table"
    for rows in range(3, ROWS, 5):
        until(lambda: _count(table) >= rows or ray.wait([ref], timeout=0)[0], 120)
        _kill_workers()
    return outcome(ref, 120), table.read_text().split() if table.exists() else []
