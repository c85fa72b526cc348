# B6700: a recovery took back a random number that had been shown

**Fixed.**

**How it showed.** A task or a call drew from `random` or NumPy's global generator, and showed the number by a print, descriptor 1, an open connection or a map. After its worker's death it showed and returned another, with no warning.

**Found by** the promise check, as two lines in the log of a job.

**Cause.** A replay [gives its streams new seeds](../recorded-inputs.md) once it has caught up, for the sake of code that crashes on a draw. A draw from a stream that had its seed was no input. So the print had nothing to wait for, and nothing told the replay that it lay ahead. [F14](F14-draw-before-a-change.md) and [R110](R110-new-seed-ahead-of-anothers-call.md) had each closed one case of that.

| Option | Outcome |
|---|---|
| Seed anew only once the step has crashed by itself | Not built. It needs a stored flag, and a step that had once crashed would have the bug again at its next kill |
| Note the draw only when something is shown | Not built. Each gate would have to ask the generators |
| **The first draw after each output is an input** | Chosen. R110's empty entry now serves every step |

Whatever shows a draw waits for that entry's save, as for any input. A replay that finds the entry keeps the stream. Code that keeps crashing forgets it with the rest of its last inputs, and then has a new seed.
The entry's place is the count of the step's outputs, so a first attempt now counts those too.

**Test.** `tests/bugs/randomness/seeded_stream_shows_a_lost_draw.py`.

**Cost.** An empty entry for each call that draws, and for each output that a draw follows. PyTorch's draws are not seen, so with it imported that is every call and output. A generator that you have seeded has none. Not timed.
A call that crashes on such a draw now has its three exact re-runs and then the warning, as with `os.urandom`. `test_code_that_crashes_on_a_draw_gets_past_it` had expected no warning.
