# Bug R1403: fixed.
"""A task writes down what an earlier one has left in the standard library, and its worker is killed. Right: the file
agrees with the result, or the task raises."""

from harness import *


@ray.remote
def earlier():
    import mimetypes

    mimetypes.types_map.update({".lab": "text/lab"})


@ray.remote
def work(path, pid):
    import mimetypes

    Path(pid).write_text(str(os.getpid()))
    kind = str(mimetypes.types_map.get(".lab"))
    with open(path, "a") as log:
        log.write(kind + "\n")
    time.sleep(1)
    return kind


def main():
    start(1, 1, "--copies", 1)
    folder = new_scratch()
    get(earlier.remote())
    path = Path(folder, "log")
    ref = work.remote(path, folder + "/pid")
    until(lambda: path.exists() and path.read_text())
    time.sleep(0.1)
    if not CONTROL:
        os.kill(int(Path(folder, "pid").read_text()), signal.SIGKILL)
    try:
        return differs(get(ref) + "\n", path.read_text())
    except ray.exceptions.NondeterminismError:
        return differs(path.read_text(), "text/lab\n")


run(main)
