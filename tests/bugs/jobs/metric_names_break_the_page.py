# Bug O7095: fixed.
"""A program has a histogram `episode` and a gauge `episode_count`. No fault. Seen: two samples of one series, and
`promtool check metrics` ends with "second TYPE line". Counters named `steps` and `steps_total` also give one series
twice. A gauge `x_total` beside a counter `x` is silently left out. Right: each series is there once. The control's
gauge is `episodes`.
"""

from tools.lab_software import *

from upwell.util.metrics import Gauge, Histogram


def main():
    url = node_with_http()
    Histogram("episode", "Lengths of episodes", [10, 100]).observe(30)
    Gauge("episodes" if CONTROL else "episode_count", "Episodes so far").set(7)
    page_with(url, "ray_episode_sum")
    time.sleep(2)
    series = [
        line.rpartition(" ")[0] for line in page_with(url, "ray_episode_sum").splitlines() if not line.startswith("#")
    ]
    return differs([it.partition("{")[0] for it in set(series) if series.count(it) > 1], [])


run(main)
