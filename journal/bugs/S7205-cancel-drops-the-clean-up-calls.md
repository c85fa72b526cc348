# S7205: a cancellation reached the calls that cleaned up after it

**Found by** a tester. LOST, silently, with no fault. A cancelled task gave a licence back in its `finally`, and that call never took effect.

**Cause.** A step may submit more between its cancellation and its interruption. To reach those, a recursive cancellation spread once more as the step ended.

**Fix.** The worker says when it raises the exception (`Op::Interrupted`), and the cancellation spreads then. A replay that is behind its history is not heeded. A plain method, which is never interrupted, keeps what it submits afterwards.

**Left.** A step that is killed while it cleans up still takes all of its calls with it.

**Test.** `tests/bugs/steps/cancel_drops_the_clean_up_calls.py`.
