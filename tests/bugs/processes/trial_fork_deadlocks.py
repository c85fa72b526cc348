# Bug K7: fixed.
"""A library's objects are interned under a lock, which its own thread mostly holds. The checkpoint's trial forks
with that lock held, and the actor stands still for a minute. No fault is needed. It should answer at once. The
control keeps no such object."""

from harness import *
from tools.checkpoints import *

module(
    "units",
    """
    import threading
    import time

    _lock = threading.Lock()


    def _refresh():
        while True:
            with _lock:
                time.sleep(0.5)
            time.sleep(0.001)


    class Unit:
        def __new__(cls, name):
            with _lock:
                return super().__new__(cls)

        def __init__(self, name):
            self.name = name

        def __getnewargs__(self):
            return (self.name,)


    def start_refreshing():
        threading.Thread(target=_refresh, daemon=True).start()
""",
)
import units


@ray.remote
class Converter:
    def __init__(self, keeps_unit):
        self.unit = units.Unit("metre") if keeps_unit else "metre"
        units.start_refreshing()

    def convert(self, feet):
        return feet * 0.3048


def main():
    start()
    converter = Converter.remote(not CONTROL)
    return differs(answer(converter.convert.remote(10), 20), 3.048)


run(main)
