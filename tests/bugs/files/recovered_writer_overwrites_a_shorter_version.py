# Bug F7414: fixed.
"""LOST, in silence, from one machine's death. A task keeps a file open on a shared disk, and has flushed a line to
it. The script then writes a shorter version in its place. The task's machine dies. As the recovered task closes the
file, it writes its old line again, over the script's. Right: the script's version. This is F7020, whose fix holds
only if the later version is no shorter, as for the second task here. The control kills nothing.
"""

from tools.ext4_machines import *

VERSIONS = {"shorter": "new\n", "longer": "a new and longer one\n"}


@ray.remote(num_cpus=0)
def report():
    pass


@ray.remote
def write(name):
    with open(f"{SHARED}/{name}", "w") as file:
        print("the old line", file=file, flush=True)
        ray.get(report.remote())
        pause_at(name)


def main():
    machines()
    refs = [write.options(**on(2)).remote(it) for it in VERSIONS]
    for name, text in VERSIONS.items():
        reached(name)
        Path(SHARED, name).write_text(text)
    if not CONTROL:
        kill_machine(2)
    list(map(release, VERSIONS))
    get(refs)
    return differs("the files", {it: Path(SHARED, it).read_text() for it in VERSIONS}, VERSIONS)


run(main)
