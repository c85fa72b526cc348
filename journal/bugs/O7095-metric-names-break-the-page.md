# O7095: metric names break the page

**Found by** a tester of 0.3.0. A program has a histogram `episode` and a gauge `episode_count`. No fault. Seen: two samples of one series, and `promtool check metrics` ends with "second TYPE line". Counters named `steps` and `steps_total` also give one series twice. A gauge `x_total` beside a counter `x` is silently left out. Right: each series is there once. The control's gauge is `episodes`.

**Cause.** Only whole names of families were compared.

**Fix.** A histogram's parts count as taken. A metric that would clash is given its kind as a suffix, where some used to be left out, and counters of one family are added up.

**Test.** `tests/bugs/jobs/metric_names_break_the_page.py`.
