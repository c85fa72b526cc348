# O7095: metric names break the page

**Found by** a tester of 0.3.0. A program has a histogram `episode` and a gauge `episode_count`. No fault. Seen: two samples of one series, and `promtool check metrics` ends with "second TYPE line". Counters named `steps` and `steps_total` also give one series twice. A gauge `x_total` beside a counter `x` is silently left out. Right: each series is there once. The control's gauge is `episodes`.

**Cause, from reading.** `watch/src/user_metrics.rs:59-63` compares only whole names of families.

**Fix.** None yet. The tester proposed: count a histogram's `_bucket`, `_count` and `_sum` as taken, add up counters that share a family, and warn of what is left out.

**Test.** `tests/bugs/jobs/metric_names_break_the_page.py`.
