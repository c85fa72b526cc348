# Bug F11: fixed.
"""A task with no snapshots has a pool draw held-out sets into files on its machine's disk, and the machine dies. The
pieces ran again, and made other sets. Right: the same. A second task's are too large to keep, so it raises. A third's
are as large, but come out the same."""

import multiprocessing

from tools.shared_folder import *


def draw(name, padding_bytes, is_random):
    with open(f"{OWN}/{name}", "w") as file:
        print(time.time_ns() if is_random else name, file=file)
        file.truncate(file.tell() + padding_bytes)


def read(kind):
    return "".join(open(f"{OWN}/{kind}{n}").readline() for n in range(2))


@ray.remote(num_cpus=0, runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}})
def split(kind, *how):
    sys.modules["__main__"].draw = draw  # A pool pickles it by name.
    with multiprocessing.get_context("fork").Pool(2) as pool:
        pool.starmap(draw, [(f"{kind}{n}", *how) for n in range(2)], chunksize=1)
    with open(f"{SHARED}/{kind}", "a") as report:
        report.write(read(kind))
    until(Path(SHARED, "go").exists)
    return read(kind) == Path(SHARED, kind).read_text()


def main():
    doomed = machines()[-1]
    kinds = {"small": (0, True), "large": (70 << 20, True), "steady": (70 << 20, False)}
    tasks = [on(doomed, split).remote(kind, *how) for kind, how in kinds.items()]
    until(lambda: all(Path(SHARED, kind).exists() and Path(SHARED, kind).read_text() for kind in kinds))
    kill(doomed)
    Path(SHARED, "go").touch()
    return differs([answer(it) for it in tasks], [True, CONTROL or "NondeterminismError", True])


run(main)
