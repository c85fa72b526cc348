# Bug L3: fixed.
"""An actor stamps events with `np.datetime64(when)`, and its caller passes "now". NumPy reads that clock in C, so a
replay gives the acknowledged events later times, with no warning. Each should have a time no later than its
acknowledgement."""

from tools.answers import *


@ray.remote
class Journal:
    def __init__(self):
        self.events = []

    def note(self, text, when):
        self.events.append((text, np.datetime64(when)))

    def times(self):
        return [when for _, when in self.events]


def main():
    start()
    journal = Journal.remote()
    node = node_of("actors", "Journal")
    for number in range(20):
        get(journal.note.remote(f"event {number}", "now"))
    acknowledged = np.datetime64("now")
    time.sleep(1.5)
    kill(node)
    times = answer(journal.times.remote())
    return differs(
        times if isinstance(times, str) else f"{sum(when <= acknowledged for when in times)} in time", "20 in time"
    )


run(main)
