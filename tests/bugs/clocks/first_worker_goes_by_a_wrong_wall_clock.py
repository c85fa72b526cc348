# Bug U1413: fixed.
"""The cluster's first worker begins on a machine whose wall clock is an hour ahead. It was given that hour, which was
harmless only if the founder's machine heard of it before a worker began there. Right: it has the founder's time."""

import contextlib

from tools.moves import *


def main():
    source, library = Path(__file__).parent / "wrong_clock.c", f"{DIR}/wrong_clock.so"
    flags = "-O2 -shared -fPIC -Wl,-Ttext-segment=0x3a0000000000".split()
    subprocess.run(["gcc", *flags, source, "-o", library], check=True)
    for n, ahead in (1, 0), (2, 3600), (3, 3600):
        clocks = f"--monotonic {n}000 --boottime {n * 1000 + (0 if CONTROL else ahead)}"
        prefixes[n] = f"unshare --time {clocks} env LD_PRELOAD={library}".split()
    os.makedirs(OWN, exist_ok=True), os.makedirs(SHARED, exist_ok=True), boot(1)

    def fork_servers(n):
        with contextlib.suppress(psutil.Error):
            return [it for it in family(n) if "upwell._worker" in " ".join(it.cmdline())]

    assert until(lambda: fork_servers(1))
    (slow := fork_servers(1)[0]).suspend()
    until(lambda: "Address" in Path(DIR, "1.log").read_text())
    boot(2), boot(3), ready(3)
    assert until(lambda: len(family(3)) > 2), "no worker began"
    time.sleep(2)
    slow.resume()
    ray.init(f"{HOST}:7801")
    ahead_s = get(ray.remote(lambda: time.monotonic()).options(**on(3)).remote()) - (time.monotonic() + 1000)
    print(f"its time is {ahead_s:.0f} s ahead of the founder's")
    return abs(ahead_s) > 60


run(main)
