# Bug K54: fixed.
"""An idle actor dies, and another process takes its file's lock and adds a row. So it does after an actor with threads
has closed its file. Their restores undid those rows, as did one of a file that is too large to be put back, whose
journal had the row. They should stay."""

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, add_row
from tools.stalling import kill_stalled


@ray.remote(max_concurrency=2)
class Threaded(Table):
    def close(self):
        self.library.close(self.file)


def main():
    start(4)
    paths = [Path(DIR, name) for name in ("idle", "closed")]
    idle = ray.remote(Table).remote(paths[0])
    get(idle.insert.remote())
    lose("Table")
    add_row(paths[0])
    answer(idle.insert.remote(0))

    threaded = Threaded.remote(paths[1])
    get(threaded.insert.remote())
    get(threaded.close.remote())
    add_row(paths[1])
    ray.kill(threaded, no_restart=False)
    answer(threaded.__ray_ready__.remote())

    with open(large := Path(DIR, "large"), "wb") as file:
        file.truncate(65 << 20)
    table = ray.remote(Table).remote(large)
    inserted = [table.insert.remote(), table.insert.remote(0, stalls=True)]
    until(lambda: os.path.lexists(f"{large}.stalled"))
    add_row(journal := Path(f"{large}.wal"))
    kill_stalled(f"{large}.stalled")
    answer(inserted[1])
    return differs([path.read_text() for path in (*paths, journal)], ["xy"] * 3)


run(main)
