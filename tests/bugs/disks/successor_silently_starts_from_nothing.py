# Bug F1533: fixed.
"""A recovered actor is ended, and a new one of its class takes over its local folder. It must resume from that."""

from tools.moves import *


@ray.remote
class Counter:
    def __init__(self):
        Path(OWN, f"started-{time.time_ns()}").write_text("")
        self.path = Path(OWN, "count")
        self.count = int(self.path.read_text()) if self.path.exists() else 0

    def add(self):
        self.count += 1
        self.path.write_text(str(self.count))
        return self.count


def main():
    machines()
    first = Counter.options(**on(2)).remote()
    counts = [get(first.add.remote()) for _ in range(2)]
    kill_machine(2)
    counts.append(get(first.add.remote()))
    ray.kill(first)
    second = Counter.options(**on(2 if CONTROL else 3)).remote()
    return differs([*counts, outcome(second.add.remote())], [1, 2, 3, 4])


run(main)
