# K22: numexpr gave wrong sums in a restored actor

**How it showed.** An actor that used numexpr with three threads died of its replay. With nothing to replay, it would have gone on with wrong numbers.

**Found by** [the second trial of new actors](K11-actors-on-real-libraries.md#a-second-trial), written apart from the fixes.

**Cause.** numexpr takes a new PID to mean a fork, which has no threads, so it started more. But an image brings the old ones back, and together they overran its barrier.

**Fix.** At first its threads were ended for the moment of an image. Now native code [keeps its PID](L7-stored-process.md).

**Test.** `tests/bugs/identity/new_pid_is_taken_for_a_fork.py`, with a stand-in.
