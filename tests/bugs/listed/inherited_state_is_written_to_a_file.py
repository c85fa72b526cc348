# Bug R1403: fixed.
"""A task writes down what an earlier one has left in the standard library, and its worker is killed. Right: the file
agrees with the result, or the task raises. One that only writes down a timing goes on."""

from harness import *


@ray.remote
def register():
    import mimetypes

    mimetypes.add_type("text/lab", ".lab")


@ray.remote
def note(path, pid, is_timing):
    import mimetypes

    Path(pid).write_text(str(os.getpid()))
    if is_timing:
        with ray.unrecorded(saves=False):
            text = f"{time.perf_counter()}\n"
    else:
        text = f"{mimetypes.guess_type('a.lab')[0]}\n"
    with open(path, "a") as log:
        log.write(text)
    time.sleep(1)
    return text


def outcome_of(is_timing):
    path = Path(new_scratch(), "log")
    ref = note.remote(str(path), pid := f"{new_scratch()}/pid", is_timing)
    until(lambda: path.exists() and path.read_text())
    time.sleep(0.1)
    if not CONTROL:
        os.kill(int(Path(pid).read_text()), signal.SIGKILL)
    try:
        return "agrees" if get(ref) == path.read_text() else "differs"
    except ray.exceptions.NondeterminismError:
        return "raises"


def main():
    start(1, 1, "--copies", 1)
    get(register.remote())
    return differs([outcome_of(is_timing=False) == "differs", outcome_of(is_timing=True) == "raises"], [False, False])


run(main)
