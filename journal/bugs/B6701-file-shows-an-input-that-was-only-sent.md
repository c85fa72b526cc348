# B6701: a new file showed an input that had been sent, and not saved

**Fixed.**

**How it showed.** An async actor's call drew a name and made a file of it. After its worker's death it drew another, and there were two files, with no warning.

**Found by** the promise check's observer, and then by a kill as soon as the file showed.

**Cause.** A change that may as well be made twice saves first only if the step has inputs to log. That counted just those that were still in its input log. The `open` was the actor's first escape, whose request for a cut took the draw out of there, to wait in the gate.
A print takes inputs out as well. So any step that printed a draw, and then wrote it to a file of its own making, went on writing while its node could save nothing.

**Fix.** Such a change also saves if inputs are held for a cut, or have been sent and no wait of the output gate would cover them (`Session::has_unawaited_inputs`).

**Test.** `tests/bugs/files/new_file_shows_a_lost_draw.py` has both.

**Cost.** One save for such a write after a print that followed an input. Not timed.
