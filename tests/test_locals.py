"""The engine's look at a frame's variables leaves them as they were."""

import sys

from upwell._worker.patching.frame_locals import locals_of
from upwell._worker.replay import moments


def test_a_frame_that_is_read_while_a_moment_is_looked_for_keeps_its_variables(monkeypatch):
    armed, seen = [], []

    def work():
        value, own = 1, sys._getframe()
        monkeypatch.setattr(moments, "is_in_steps_own_code", lambda frame: frame is own and armed)
        moments.at_next(None, lambda: seen.append(locals_of(own)["value"]))
        armed.append(True)  # The moment comes as this built-in returns.
        return value

    assert work() == 1 and seen == [1]
