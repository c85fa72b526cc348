# Bug M2554: fixed.
"""A step skips its batch on RuntimeError. One rank's node dies between steps. The survivor's skip is shown, and then
the group is replayed, and the same step succeeds. Replies and states disagree, with no error."""

from tools.ranks import *


class Rank(base()):
    def step(self):
        try:
            return super().step()
        except RuntimeError:
            return self.total


run(lambda: lose_one_between_steps(Rank))
