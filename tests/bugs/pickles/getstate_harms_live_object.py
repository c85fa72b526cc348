# Bug K7: fixed.
"""An actor keeps a library's table, whose `__getstate__` drops its unsaved edits before a trip. The user never
pickles it, but a checkpoint runs that hook on the live object. No fault is needed. The edits should stay. The
control is plain Python."""

from harness import *
from tools.checkpoints import *

module(
    "tables",
    """
    class Table:
        def __init__(self):
            self.saved, self.edits = {}, {}

        def __getstate__(self):
            self.edits.clear()
            return dict(self.__dict__)
""",
)
import tables


class Editor:
    def open(self):
        self.table = tables.Table()
        self.table.edits["title"] = "draft"

    def edits(self):
        return self.table.edits

    def work(self):
        return sum(range(3_000_000))


def main():
    if CONTROL:
        editor = Editor()
        editor.open()
        return differs(editor.edits(), {"title": "draft"})
    start()
    editor = ray.remote(Editor).remote()
    editor.open.remote()
    keep_busy(editor)
    return differs(answer(editor.edits.remote()), {"title": "draft"})


run(main)
