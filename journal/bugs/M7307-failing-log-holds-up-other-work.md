# M7307: a log that could not be written held up other work, or its own for ever

**Found by** a review of what [F4450](F4450-result-overtakes-a-failed-append.md) and [F3400](F3400-power-cut-loses-appended-lines.md) had left.

| What happened | Now |
|---|---|
| A task's result was in the log behind a failed append, so its shard stalled for 30 s and then showed it | [The result waits outside the log](../holding-back-appends.md), and nothing else does |
| Once a stall had ended, later outputs passed their lines too | No output overtakes an append to a file that is failing |
| A sync that kept failing held the shard for a second each time | The same rule. No program shows this |
| If the worker had died, its last call or item did not count as having overtaken | The append remembers it. No program shows this |
| Work waited for ever for lines of a file that had been removed | Those count as written |

**Left.** The first call or reply that overtakes a failed append to a steady file is still shown after 30 s.

**Test.** `tests/bugs/appends/failing_log_holds_up_only_its_own_work.py`.
