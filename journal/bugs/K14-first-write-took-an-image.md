# K14: an actor's first write to a file made its reply wait for an image

**How it showed.** On links of 100 Mbit/s the undeclared main job did half its work, and with a death it once did not end in time. The machine's load was 60 to 95. In its first half minute 80 simulators
took 93 whole images, 880 MB, none of which waited for a turn.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The engine reads `/proc/self/mountinfo` to learn which disk a file is on. The kernel counted that as the call's own reading, so the call was taken to be unrepeatable.

**Fix.** That read is left out of the count.

**Tests.** `test_a_call_that_writes_a_file_needs_no_snapshot`.

**Cost.** None.

**Afterwards.** In one undeclared run with a death, at a load of 24 to 62, all simulators were stepping after 4.7 s where it had been over 100 s, and every answer was right. But the death stalled one for
all of the 15 s that were left, so that [cost of images](K4-pickle-is-trusted.md) remains. Declared, before this fix, all three runs were right and the stall was 9.9 s.
