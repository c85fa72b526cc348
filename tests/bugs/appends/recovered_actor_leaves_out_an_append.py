# Bug F5000: fixed.
"""An actor keeps a bare descriptor open for appending, and one of its later calls appends thousands of lines and then
loses its worker. The replay took one new line for logged. Right: the file has each number once."""

from harness import *
from tools.pauses import *

WARM_LINES, LINES = 10, 5000


@ray.remote
class Tracer:
    def __init__(self, path):
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def pid(self):
        return os.getpid()

    def trace(self, numbers, pause_at=None):
        for number in numbers:
            os.write(self.descriptor, b"%04d\n" % number)
            if number == pause_at:
                time.sleep(2)


def main():
    start()
    tracer = Tracer.remote(path := folder("traces") / "samples")
    pid, _ = ray.get([tracer.pid.remote(), tracer.trace.remote(range(WARM_LINES))])
    call = tracer.trace.remote(range(WARM_LINES, LINES), LINES // 2)
    until(lambda: path.stat().st_size > 5 * LINES // 2)
    os.kill(pid, signal.SIGKILL)
    failure, lines = outcome(call), [int(it) for it in path.read_text().split()]
    return (
        failure
        or differs("lines missing", sorted(set(range(LINES)) - set(lines)), [])
        or differs("lines", len(lines), LINES)
    )


run(main)
