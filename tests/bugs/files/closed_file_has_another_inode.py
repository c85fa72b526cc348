# Bug F2852: fixed.
"""A task notes the status of a file that it has written and closed, and its machine dies. The rebuilt file is taken for
another. Right: it is the same."""

from tools.moves import *


@ray.remote
def compare(path):
    Path(path).write_text("data")
    status = os.stat(path)
    Path(SHARED, "reached").touch()
    while not os.path.exists(f"{SHARED}/gate"):
        time.sleep(0.2)
    return os.path.samestat(status, os.stat(path))


def main():
    machines()
    ref = compare.options(**on(2)).remote(f"{OWN}/file")
    until(Path(SHARED, "reached").exists)
    kill_machine(2)
    Path(SHARED, "gate").touch()
    return differs(outcome(ref), True)


run(main)
