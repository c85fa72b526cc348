# Bug F2706: fixed.
"""A task holds a `filelock.SoftFileLock` on its machine's disk when that machine dies. Its recovery cannot release the
lock, so its next `acquire` waits for ever. Right: three lines."""

from tools.moves import *


@ray.remote
def prepare(folder, gate):
    import filelock

    os.makedirs(folder)
    for shard in range(3):
        with filelock.SoftFileLock(f"{folder}/lock", timeout=3):
            with open(f"{folder}/index", "a") as index:
                index.write(f"{shard}\n")
            if shard == 0:
                Path(gate + "-reached").touch()
                while not os.path.exists(gate):
                    time.sleep(0.2)
    return Path(folder, "index").read_text().split(), os.listdir(folder)


def main():
    machines()
    gate = f"{SHARED}/gate"
    ref = prepare.options(**on(2)).remote(f"{OWN}/cache", gate)
    until(lambda: os.path.exists(gate + "-reached"))
    kill_machine(2)
    Path(gate).touch()
    return differs(outcome(ref), (["0", "1", "2"], ["index"]))


run(main)
