# Bug F1533: fixed.
"""An actor works in a local folder that has a stranger's file too. After a move, a `glob` for its own raised."""

import glob

from tools.moves import *


@ray.remote
class Recorder:
    def __init__(self):
        os.chdir(f"{OWN}/run")

    def add(self, text):
        Path(f"episode{len(glob.glob('episode*'))}").write_text(text)

    def read(self):
        return [Path(f"episode{n}").read_text() for n in range(4) if os.path.exists(f"episode{n}")]


def main():
    machines()
    os.mkdir(f"{DIR}/disk2/run"), Path(DIR, "disk2/run/notes.txt").write_text("of an earlier run")
    recorder = Recorder.options(**on(2)).remote()
    get([recorder.add.remote(it) for it in "ab"])
    kill_machine(2)
    print([outcome(recorder.add.remote(it)) for it in "cd"])
    return differs(outcome(recorder.read.remote()), list("abcd"))


run(main)
