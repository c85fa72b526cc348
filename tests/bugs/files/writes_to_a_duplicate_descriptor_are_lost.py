# Bug F2101: fixed.
"""Tasks write eight rows to a file through a copy of its descriptor, and their node dies after five. In a replay the
copy was of a placeholder, so the last three were lost. So were those of native code that had kept the number."""

from tools.shared_folder import *


@ray.remote(num_cpus=1)
def solve(path, redirects, ledger):
    libc, stdout = ctypes.CDLL(None), os.dup(1)
    with open(path, "wb") as file:
        copy = os.dup2(file.fileno(), 1) if redirects else os.dup(file.fileno())
        for row in range(8):
            (libc.printf(b"%d", row), libc.fflush(None)) if redirects else os.write(copy, b"%d" % row)
            if row == 4:
                ray.get(ledger.add.remote(path))
                time.sleep(3)
        os.dup2(stdout, 1) if redirects else os.close(copy)


@ray.remote(num_cpus=0)
class Solver:
    def solve(self, path, ledger):
        with open(path, "wb") as file:
            number = file.fileno()
            for row in range(8):
                ctypes.CDLL(None).dprintf(number, b"%d", row)
                if row == 4:
                    ray.get(ledger.add.remote(path))
                    time.sleep(3)


def main():
    here, doomed, _ = cluster()
    ledger, paths = on(here, Ledger).remote(), [Path(SHARED, "dup"), Path(SHARED, "dup2")]
    done = [on(doomed, solve).remote(str(path), path.name == "dup2", ledger) for path in paths]
    paths.append(Path(SHARED, "kept"))
    done.append(on(doomed, Solver).remote().solve.remote(str(paths[-1]), ledger))
    until(lambda: len(get(ledger.read.remote())) == 3)
    kill(doomed)
    get(done)
    return differs([path.read_text() for path in paths], ["01234567"] * 3)


run(main)
