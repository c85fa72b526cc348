# Bug K4: fixed.
"""A constructor sets `TZ` and calls `time.tzset()`. The recovered actor has the variable, but files events under
UTC's days. It should keep its zone. Only the standard library is used."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Calendar:
    def __init__(self):
        os.environ["TZ"] = "JST-9"
        time.tzset()

    def day_of(self, timestamp):
        return time.strftime("%Y-%m-%d %H:%M", time.localtime(timestamp))

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    calendar = Calendar.remote()
    keep_busy(calendar)
    lose("Calendar")
    return differs(answer(calendar.day_of.remote(72_000)), "1970-01-02 05:00")


run(main)
