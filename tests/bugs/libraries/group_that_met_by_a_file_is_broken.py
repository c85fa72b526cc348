# Bug M16: open, now and then.
# Symptom: "'RuntimeError'"
# Symptom: "'GetTimeoutError'"
"""The ranks meet by init_method=file://. One's node dies between steps, and every later collective raises."""

from tools.ranks import *


class Rank(base()):
    def join(self):
        self.dist.init_process_group("gloo", init_method=f"file://{self.folder}/meet", rank=self.rank, world_size=2)


run(lambda: lose_one_between_steps(Rank))
