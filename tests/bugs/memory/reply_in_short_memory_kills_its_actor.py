# Bug R1308: fixed.
"""An actor replies with a native draw while 25 MB of memory are free, by a mock of /proc/meminfo. Its node dies, and
the shortage ends. It was dead for good. Right: it has the seed that it returned."""

from tools.shared_folder import *


@ray.remote
class Simulator:
    def __init__(self):
        self.seeds = []

    def reset(self):
        ctypes.CDLL(None).getentropy(seed := ctypes.create_string_buffer(4), 4)
        self.seeds.append(seed.raw.hex())
        return self.seeds[-1]

    def history(self):
        return self.seeds


def main():
    _, doomed, _ = cluster()
    simulator = on(doomed, Simulator).remote()
    get(simulator.history.remote())
    lines = Path("/proc/meminfo").read_text().splitlines(keepends=True)
    Path(SHARED, "meminfo").write_text(
        "".join("MemAvailable: 25000 kB\n" if "MemAvailable" in line else line for line in lines)
    )
    subprocess.run(["mount", "--bind", f"{SHARED}/meminfo", "/proc/meminfo"], check=True)  # The case has its own /proc.
    seed = simulator.reset.remote()
    ray.wait([seed], timeout=10)
    kill(doomed)
    subprocess.run(["umount", "-l", "/proc/meminfo"], check=True)
    return differs(answer(simulator.history.remote()), [answer(seed)])


run(main)
