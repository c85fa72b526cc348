# Bug U1413: fixed.
"""An actor keeps entries for ten minutes by time.monotonic(), and is recovered on a machine whose wall clock is an hour
ahead. Its monotonic time leaps by that hour, and it drops them. It should keep them."""

from tools.moves import *


@ray.remote
class Sessions:
    def __init__(self):
        self.entries = {}

    def add(self, key):
        self.entries = {key: at for key, at in self.entries.items() if time.monotonic() - at < 600} | {
            key: time.monotonic()
        }
        return list(self.entries)


def main():
    subprocess.run(
        [
            "gcc",
            "-O2",
            "-shared",
            "-fPIC",
            "-Wl,-Ttext-segment=0x3a0000000000",
            Path(__file__).parent / "wrong_clock.c",
            "-o",
            f"{DIR}/wrong_clock.so",
        ],
        check=True,
    )
    for n in 1, 2, 3, 4:
        ahead = 3600 if n == 3 and not CONTROL else 0
        clocks = f"--monotonic {n}000 --boottime {n * 1000 + ahead}"
        prefixes[n] = f"unshare --time {clocks} env LD_PRELOAD={DIR}/wrong_clock.so".split()
    machines()
    print(
        "monotonic time by machine:",
        [round(get(ray.remote(lambda: time.monotonic()).options(**on(n)).remote())) for n in nodes],
    )
    sessions = Sessions.options(**on(2)).remote()
    get(sessions.add.remote("a"))
    kill_machine(2, always=True)
    print("the entries are", entries := outcome(sessions.add.remote("b")))
    return entries != ["a", "b"]


run(main)
