# Bug F7411: open.
# Symptom: "got ['header', 'emptied', 'a+']"
"""An actor begins a log on its machine's disk, and then only appends to it. On its second machine the script adds a
line too. A second recovery sets the log aside, unless it was begun by an append, and writes only the actor's lines
again. Right: the script's line stays.
"""

from tools.ext4_machines import *

KINDS = "unlink", "header", "emptied", "a+"


@ray.remote
class Logger:
    def __init__(self, kind):
        path = Path(LOCAL, kind)
        if kind == "unlink":
            path.unlink(missing_ok=True)
        elif kind != "a+":
            path.write_text("" if kind == "emptied" else "header\n")
        self.log = open(path, "a+" if kind == "a+" else "a")

    def add(self, line):
        print(line, file=self.log, flush=True)
        return os.getpid()


def main():
    machines()
    loggers = [Logger.options(**on(2)).remote(it) for it in KINDS]
    get([it.add.remote("one") for it in loggers])
    kill_machine(2)
    pids = get([it.add.remote("two") for it in loggers])
    for kind in KINDS:
        with open(disk(3) / kind, "a") as log:
            log.write("theirs\n")
    for pid in [] if CONTROL else pids:
        os.kill(pid, signal.SIGKILL)
    get([it.add.remote("three") for it in loggers])
    return differs("logs without it", [it for it in KINDS if "theirs" not in (disk(3) / it).read_text()], [])


run(main)
