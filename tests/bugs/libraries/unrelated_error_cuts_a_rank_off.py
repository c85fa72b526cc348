# Bug M2554: fixed.
"""A rank's upload fails with a RuntimeError that quotes "Connection reset by peer". Its group is sound, and goes on.
Later the other rank's node dies. Right: the group is formed again, as it is without that error."""

from tools.ranks import *


@ray.remote(num_cpus=1)
class Rank(base()):
    def upload(self):
        raise RuntimeError("the upload failed: " + ("timed out" if "--other" in FLAGS else "Connection reset by peer"))


FLAGS = sys.argv[1:]


def main():
    _, safe, doomed = cluster()
    ranks = [on(node, Rank).remote(rank, SHARED) for rank, node in enumerate([safe, doomed])]
    get([rank.step.remote() for rank in ranks], 120)
    with contextlib.suppress(RuntimeError):
        get(ranks[0].upload.remote())
    get([rank.step.remote() for rank in ranks])
    kill(doomed)
    return differs([answer(ref, 70) for ref in [rank.step.remote() for rank in ranks]], [6, 6])


run(main)
