# Bug M2554: fixed.
"""The usual `init_process_group; try: train; finally: destroy_process_group`, in a method. One rank's node dies in the
middle. Both calls raise."""

from tools.ranks import *


@ray.remote(num_cpus=1)
class Rank(base()):
    def join(self):
        pass

    def train(self):
        super().join()
        try:
            for step in range(20):
                self.step()
                time.sleep(0.1)
                Path(self.folder, f"{self.rank}-{step}").touch()
        finally:
            self.dist.destroy_process_group()
        return self.total


def main():
    _, safe, doomed = cluster()
    ranks = [on(node, Rank).remote(rank, SHARED) for rank, node in enumerate([safe, doomed])]
    refs = [rank.train.remote() for rank in ranks]
    until(Path(SHARED, "1-5").exists, 120)
    kill(doomed)
    return differs([answer(ref, 60) for ref in refs], [40, 40])


run(main)
