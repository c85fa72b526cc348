# M14: a pinned actor is waited for without a word

**How it showed.** A script is not told that it waits for an actor that is pinned to a dead node, if that was the script's own.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** It has not been traced. An actor that is pinned to another node is reported.

**Still open.** `tests/bugs/limits/pinned_actor_waits_without_a_word.py` shows it. No fix has been tried.
