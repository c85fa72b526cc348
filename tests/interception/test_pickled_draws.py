"""An actor that asks for pickles shows a draw in the middle of a call, where no pickle can be made."""

import sys

import pytest

import upwell
from interception import matrix
from recovery.pauses import kill_paused
from support import kill_process_of
from upwell.exceptions import NondeterminismError


class Drawer:
    __upwell_stateless__ = ("ctypes",)

    def __init__(self):
        self.keys = []

    def step(self, program, *where):
        self.keys.append(program.step(*where))
        return self.keys


def make(folder, cls, **options):
    (folder / "shown").mkdir()
    return upwell.remote(num_cpus=0, **options)(cls).remote(), matrix.Ledger.remote()


@pytest.mark.program(seconds=4)
@pytest.mark.parametrize("output", ["call", "append", "file", "native", "row"])
def test_what_it_has_shown_is_what_it_has(testbed, folder, output, matrix_by_value):
    drawer, ledger = make(folder, Drawer, checkpoint="pickle")
    program = matrix.Program("actor", "default", "entropy", output, "after")
    replies = [drawer.step.remote(program, folder, ledger, number) for number in range(matrix.KEYS)]
    kill_paused(folder)
    assert upwell.get(replies)[-1] == program.shown(folder, ledger)


def test_between_calls_it_is_still_restored_from_a_pickle(testbed, folder, tmp_path, matrix_by_value):
    class Marked(Drawer):
        def mark(self):
            """In the engine's own module, which only a snapshot holds. Returns whether it was there."""
            engine = vars(sys.modules["upwell"])
            was_marked, engine["mark"] = "mark" in engine, True
            return was_marked

    drawer, ledger = make(folder, Marked, checkpoint="pickle")
    program = matrix.Program("actor", "default", "entropy", "append", "never")
    upwell.get([drawer.mark.remote(), drawer.step.remote(program, folder, ledger, 0)])
    kill_process_of(drawer, tmp_path)
    assert not upwell.get(drawer.mark.remote())
    assert upwell.get(drawer.step.remote(program, folder, ledger, 1)) == program.shown(folder, ledger)


def test_a_call_of_one_that_saves_itself_raises(testbed, folder, matrix_by_value):
    class Saver(Drawer):
        def __upwell_save__(self):
            return self.keys

        def __upwell_restore__(self, keys):
            self.keys = keys

    drawer, ledger = make(folder, Saver)
    program = matrix.Program("actor", "default", "entropy", "append", "after")
    first, second, third = [drawer.step.remote(program, folder, ledger, number) for number in range(3)]
    kill_paused(folder)
    with pytest.raises(NondeterminismError, match="other bytes"):
        upwell.get(second)
    assert upwell.get(third)[:-1] == upwell.get(first) and len(program.shown(folder, ledger)) == 3
    assert testbed.warnings()
