# F971: the replay of a finished call made a second folder

**How it showed.** An actor's call named a folder by a native draw. Seconds after its reply, a replay made another with a fresh name, in silence.

**Found by** a check of the output gate under random faults, once. A threaded actor that keeps a connection then did the same in two runs of nine.

**Cause.** A replay that comes to a new change asks its node to turn to the cut in reserve, and relied on the change's own save to wait for the answer. A finished call saves nothing, so the change raced with the end of its worker.

**Fix.** It now waits for the node (`nondeterminism/output_gate.rs`), as [a request](F12-other-clients.md) does. The check that first found it has not been run again.

**Test.** `test_so_is_one_by_a_call_that_had_replied_if_its_cut_is_in_reserve` in `tests/interception/test_output_gate.py`.

**Cost.** One more round trip, only in a replay that has drawn and has logged changes ahead of it.
