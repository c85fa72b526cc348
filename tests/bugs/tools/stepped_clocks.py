"""Machines that each have an uptime of their own, and a wall clock that can be set."""

from tools.loopback_nodes import *

SOURCE = Path(__file__).with_name("stepped_clock.c")


class Clocked(Nodes):
    def __init__(self, count):
        build = "gcc -O2 -shared -fPIC -Wl,-Ttext-segment=0x3a0000000000".split()
        subprocess.run([*build, SOURCE, "-o", WORK / "clock.so"], check=True)
        self.uptimes = {}
        super().__init__(count)

    def set_clock(self, n, ahead_s):
        file = os.open(WORK / f"ahead{n}", os.O_WRONLY | os.O_CREAT)
        os.write(file, ahead_s.to_bytes(8, sys.byteorder, signed=True))
        os.close(file)

    def start(self, n, *flags):
        if not (WORK / f"ahead{n}").exists():
            self.set_clock(n, 0)
        self.python = WORK / f"python{n}"
        self.python.write_text(
            f"#!/bin/sh\nexec unshare --time --monotonic {self.uptimes.get(n, n * 1000)} "
            f'env WALL_AHEAD={WORK}/ahead{n} LD_PRELOAD={WORK}/clock.so {sys.executable} "$@"\n'
        )
        self.python.chmod(0o755)
        super().start(n, *flags)
        self.python = sys.executable
