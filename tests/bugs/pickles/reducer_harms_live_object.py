# Bug K7: fixed.
"""An actor that has pickles keeps a library's table, whose `__reduce__` drops its unsaved edits. A checkpoint runs
that hook on the live object. The edits should stay. The control has images."""

from harness import *
from tools.checkpoints import *

module(
    "tables",
    """
    class Table:
        def __init__(self):
            self.saved, self.edits = {}, {}

        def __reduce__(self):
            self.edits.clear()
            return load, (self.saved,)


    def load(saved):
        table = Table()
        table.saved = saved
        return table
""",
)
import tables


class Editor:
    def open(self):
        self.table = tables.Table()
        self.table.edits["title"] = "draft"

    def edits(self):
        return self.table.edits


def main():
    start()
    editor = ray.remote(checkpoint="snapshot" if CONTROL else "pickle_every_call")(Editor).remote()
    get(editor.open.remote())
    return differs(answer(editor.edits.remote()), {"title": "draft"})


run(main)
