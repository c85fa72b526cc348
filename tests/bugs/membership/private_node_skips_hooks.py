# Bug O423: fixed.
"""A script with a private node ends. Its actors' `__ray_shutdown__` and `__del__`, which write their files, are cut off
or never run. Right: it waits for them, and not for an actor that never comes to the end of its call."""

from tools.commands import *

SCRIPT = """
    import pathlib, time, upwell

    @upwell.remote
    class Recorder:
        rows = ""

        def add(self, row, pause_s=0):
            time.sleep(pause_s)
            self.rows += row

        def __ray_shutdown__(self):
            time.sleep(3)
            pathlib.Path("rows").write_text(self.rows)

    @upwell.remote
    class Lock:
        def hold(self, seconds):
            time.sleep(seconds)

        def __del__(self):
            with open("released", "a") as file:
                file.write("once\\n")

    upwell.init(num_cpus=4)
    recorder, lock, stuck = Recorder.remote(), Lock.remote(), Lock.remote()
    upwell.get([recorder.add.remote("a"), lock.hold.remote(0), stuck.hold.remote(0)])
    recorder.add.remote("b", 0.2)
    stuck.hold.remote(600)
"""


def main():
    status = finish(launch(sys.executable, script("record.py", SCRIPT)), 25)[0]
    return differs((status, lines("rows"), lines("released")), (0, ["ab"], ["once"]))


run(main)
