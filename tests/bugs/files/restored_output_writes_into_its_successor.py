# Bug F7024: fixed.
"""LOST and WRONG data, in silence. One ordinary fault: a killed worker. An actor has a file open by "w" when its
snapshot is taken. It then renames it, writes on, and makes a new file under the old name. Its worker is killed. The
lines that it wrote and writes to the first file now land in the new one, over its contents. Right: each file has its
own. A task with a savepoint fails alike, on any disk. With "a" all is right. The control kills nothing.
"""

from pathlib import Path

from tools.snapshots import *


@ray.remote(checkpoint="snapshot")
class Recorder:
    def __init__(self):
        self.file = open(f"{DIR}/episode", "w", buffering=1)

    def rest(self):
        time.sleep(0.3)

    def write(self, line):
        print(line, file=self.file)
        return os.getpid()

    def begin_next(self):
        os.rename(f"{DIR}/episode", f"{DIR}/episode.1")
        Path(DIR, "episode").write_text("the next episode\n")


def main():
    start()
    recorder = Recorder.remote()
    get(recorder.write.remote("one"))
    await_snapshot(recorder)
    pid = get([recorder.begin_next.remote(), recorder.write.remote("two")])[-1]
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get(recorder.write.remote("three"))
    found, right = (
        [Path(DIR, it).read_text() for it in ("episode.1", "episode")],
        ["one\ntwo\nthree\n", "the next episode\n"],
    )
    print(f"the files have {found}, right is {right}")
    return found != right


run(main)
