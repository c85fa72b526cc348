# Bug R805: fixed.
"""A library writes its thread's ID to a file and looks for it there, as Optuna's journal does. A replay on another
node has another ID, but reads the file as it was, and so the actor dies. It should find its own line."""

import logging

from tools.tallies import *


@ray.remote
class Study:
    def ask(self):
        line, journal = str(logging.makeLogRecord({}).thread), Path(DIR, "journal")
        journal.write_text(line)
        return journal.read_text() == line


def main():
    start()
    study = Study.remote()
    assert get(study.ask.remote())
    kill(node_of("actors", "Study"))
    return differs(answer(study.ask.remote()), True)


run(main)
