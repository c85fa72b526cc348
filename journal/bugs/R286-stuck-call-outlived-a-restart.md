# R286: `cancel` and `kill` no longer freed a stuck actor

**How it showed.** A plain actor's call had made a call, and was stuck. It was cancelled, and the actor was restarted. The call was run again.

**Found by** programs written to test the fix for [R272](R272-cancelled-call-was-rolled-back.md), which had caused it.

**Cause.** That fix ran it again whatever had ended its worker.

**Fix.** A cancelled call is skipped if its actor is restarted by `kill`, or its worker dies.

**Test.** `tests/bugs/steps/stuck_call_is_cancelled_and_its_actor_restarted.py`.

**Cost.** Such a call is rolled back, as it was before.
