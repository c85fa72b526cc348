# Bug F7030: fixed.
"""LOST data, in silence. One ordinary fault: a machine dies. An actor has a file open, with a line in its buffer.
The driver puts a new file at that path, by `os.replace`. The actor's machine dies, and its handle is dropped. Its
recovery writes the buffered line over the start of the new file. Right: the new file is untouched, as it is with no
death. It is a lead in journal/testers-finds.md, and is not listed. A living actor that flushes each line does the
same, with its earlier lines too, and one that appends adds to the new file (one run each). The control kills
nothing.
"""

from tools.ext4_machines import *

NEW = "the results of the next run\n"


@ray.remote
class Reporter:
    def __init__(self, path):
        self.file = open(path, "w")

    def note(self, line):
        self.file.write(line)


def main():
    machines()
    path, draft = Path(SHARED, "results"), Path(SHARED, "draft")
    reporter = Reporter.options(**on(2)).remote(path)
    get(reporter.note.remote("an old line\n"))
    draft.write_text(NEW)
    os.replace(draft, path)
    if not CONTROL:
        kill_machine(2)
    del reporter
    until(lambda: "Reporter" not in ask("list", "actors")[1])
    time.sleep(5)
    return differs("the new file", repr(path.read_text()), repr(NEW))


run(main)
