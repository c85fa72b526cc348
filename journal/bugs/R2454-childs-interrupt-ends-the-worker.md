# R2454: a child's SIGINT ended its parent's worker

**Found by** Python's own tests.

**Cause.** Only a submitted script had the trap that asks who has sent the signal ([O17](O17-script-ends-by-signal.md)).

**Fix.** Every worker has it for SIGINT. One from a child, or from a descendant whose calls are intercepted, raises `KeyboardInterrupt`.

**Test.** `processes/childs_interrupt_ends_the_worker.py`.
