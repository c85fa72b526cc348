# Bug S7015: fixed.
"""ERROR, with one ordinary fault: a recovered actor cannot read the `/proc/loadavg` that it keeps open. A monitor
with `checkpoint="every_call"` opens that file once, and reads it again in each call. After its node dies, its calls
raise `OSError`. Right: it goes on, as it does with `/proc/meminfo` (the control). With default options it went on,
in one run.
"""

from tools.small_disks import *


@ray.remote(checkpoint="every_call")
class Monitor:
    def __init__(self, path):
        self.gauge = open(path)

    def has_reading(self):
        self.gauge.seek(0)
        text = self.gauge.read()
        self.gauge.seek(0)
        return bool(text)


def main():
    start()
    monitor = Monitor.remote("/proc/meminfo" if CONTROL else "/proc/loadavg")
    for _ in range(3):
        assert get(monitor.has_reading.remote())
    node = psutil.Process(harness._pids[node_of("actors", "Monitor")])
    harness._kill_all([node, *node.children(recursive=True)])
    got = [attempt(lambda: ray.get(monitor.has_reading.remote()), 60) for _ in range(2)]
    print(f"got {got}, expected [True, True]")
    return got != [True, True]


run(main)
