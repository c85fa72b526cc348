# R1302: a savepoint forgot which coroutine it was taken in

**Found by** the check of clients' records.

**How it showed.** A coroutine used `id()` and called an actor. After one death, its last call was applied twice.

**Cause.** A restored process takes the order to go on with its step, which reset the thread's input stream to the main one. The coroutine's next requests were then looked for in the wrong part of the history, and taken for new ones.

**Fix.** The thread keeps its input stream.

**Test.** `coroutine_with_id_applies_a_call_twice.py`.
