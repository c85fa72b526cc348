# Bug F7405: fixed.
"""LOST, in silence, from one power cut. A task writes its output to a `NamedTemporaryFile`, makes a call on the way,
and then puts it in place by `os.replace`. The power fails before it has closed the file, and the machine comes back.
The task returns, and the file has zeros for all that it wrote before the cut. So has one of `mkstemp`, and one that
is opened with "w+" and locked. Right: all of the bytes, as a file that is opened with "w" has. The control has no
fault.
"""

from tools.ext4_machines import *

KINDS = "NamedTemporaryFile", "mkstemp", "locked", "plain"


@ray.remote(num_cpus=0)
def report():
    pass


@ray.remote
def save(kind):
    if kind == "NamedTemporaryFile":
        name = (file := tempfile.NamedTemporaryFile("w", dir=LOCAL, delete=False)).name
    elif kind == "mkstemp":
        descriptor, name = tempfile.mkstemp(dir=LOCAL)
        file = os.fdopen(descriptor, "w")
    else:
        file = open(name := f"{LOCAL}/{kind}.part", "w+" if kind == "locked" else "w")
        fcntl.flock(file, fcntl.LOCK_EX)
    with file:
        file.write("one ")
        file.flush()
        ray.get(report.remote())
        pause_at(kind)
        file.write("two")
    os.replace(name, f"{LOCAL}/{kind}")
    return Path(LOCAL, kind).read_text()


def main():
    machines()
    refs = [save.options(**on(2)).remote(it) for it in KINDS]
    list(map(reached, KINDS))
    if not CONTROL:
        kill_machine(3)  # So that they come back to the same disk.
        kill_machine(2)
        drop_unsynced(2)
        boot(2)
    list(map(release, KINDS))
    return differs("the files", get(refs), ["one two"] * 4)


run(main)
