# Bug M16: open, now and then.
# Symptom: "'RuntimeError'"
# Symptom: "'GetTimeoutError'"
"""The ranks pass a TCPStore of their own. Rank 1's node dies between steps, and every later collective raises."""

from tools.ranks import *


class Rank(base()):
    def join(self):
        store = self.dist.TCPStore("127.0.0.1", 29511, 2, self.rank == 0)
        self.dist.init_process_group("gloo", store=store, rank=self.rank, world_size=2)


run(lambda: lose_one_between_steps(Rank))
