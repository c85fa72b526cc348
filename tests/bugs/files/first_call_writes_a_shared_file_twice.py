# Bug K12: fixed.
"""An actor's node is lost in its very first call, which has written to a library's file. No other node had the
constructor's image yet, so the row was written twice. It should be there once."""

import fcntl

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table
from tools.stalling import release


def main():
    start(4)
    home = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(ray.nodes()[-1]["NodeID"], soft=True)
    table = ray.remote(Table).options(scheduling_strategy=home).remote(path := f"{DIR}/table", fcntl.LOCK_SH)
    inserted = table.insert.remote(stalls=not CONTROL)
    if not CONTROL:
        until(lambda: os.path.lexists(f"{path}.stalled"))
        kill(home.node_id)
        release(f"{path}.stalled")
    return differs([answer(inserted), Path(path).read_text()], [(1, 1), "x"])


run(main)
