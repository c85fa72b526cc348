# C1108: one coroutine's `batch()` left another's call unsaved

**How it showed.** A coroutine awaited inside a batch. Another's `remote()` returned unsaved, and was lost with the machine.

**Found by** the tester of the clients.

**Cause.** A batch belonged to the thread.

**Fix.** A request is part of a batch only while the frame that entered it is on the stack. That also covers generators, which a context variable would not.

**Test.** `client/batch_of_another_coroutine_loses_a_call.py`.

**Cost.** A look at about two frames for each request in a batch.
