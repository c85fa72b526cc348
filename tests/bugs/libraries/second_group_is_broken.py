# Bug M16: open, now and then.
# Symptom: "'RuntimeError'"
# Symptom: "'GetTimeoutError'"
"""Both ranks have destroyed one group and formed another. One's node dies, and every later collective raises."""

from tools.ranks import *


class Rank(base()):
    def join(self):
        super().join()
        self.dist.barrier()
        self.dist.destroy_process_group()
        self.dist.init_process_group("gloo", init_method="tcp://127.0.0.1:29512", rank=self.rank, world_size=2)


run(lambda: lose_one_between_steps(Rank))
