# Bug F7732: open.
# Symptom: "got ['rows: ?'"
"""LOST, in silence, from one killed worker. A task has a "w" file open, and patches its header through a second
handle, opened by "r+". The replay makes the first handle's writes again, but skips the patch, which is logged as
done. Right: the patched header. The control kills nothing.
"""

from harness import *


@ray.remote
def write(folder):
    with open(f"{folder}/rows", "w") as file:
        print("rows: ?", "a", "b", sep="\n", file=file, flush=True)
        with open(f"{folder}/rows", "r+") as header:
            header.write("rows: 2")
        Path(folder, "progress").write_text("2")
        with ray.unrecorded(saves=False):
            if not CONTROL and not (sign := Path(folder, "died")).exists():
                sign.touch()
                os.kill(os.getpid(), signal.SIGKILL)
        print("end", file=file)


def main():
    start(1)
    get(write.remote(DIR))
    return differs(Path(DIR, "rows").read_text().splitlines(), ["rows: 2", "a", "b", "end"])


run(main)
