# U2553: one slow clock set monotonic time back after a power cut

**Found by** the tester of the operator's tools. It came with the fix for U1413.

**How it showed.** The machine that started first was a day slow. The others took its time, and a recovered actor dropped every fresh report as old.

**Cause.** The node that had run for longest won, though no work could have read its clock.

**Fix.** A clock's age counts from the first session that is told of it. Between equals the later clock wins, and no longer the earlier: a leap forward looks like a longer outage.

**Test.** `clocks/slow_clock_wins_after_power_cut.py`. A majority whose clocks are all slow is [U2653](U2653-founders-wrong-clock-is-kept.md).
