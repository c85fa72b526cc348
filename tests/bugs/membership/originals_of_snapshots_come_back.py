# Bug S2200: fixed.
"""Two nodes of three go on from copies that left no trace, as snapshots of their disks would. Later the originals are
started again, and go on without the third node, and without the account. They should wait for it."""

from tools.moved_voters import *


def snapshot(original, copy):
    view = f"{DIR}/view"
    sh(f"mkdir -p {view} && mount -o bind,noatime {original} {view} && cp -a {view} {copy} && umount {view}")


run(lambda: loses_work(snapshot))
