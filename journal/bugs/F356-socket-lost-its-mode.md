# F356: a Unix socket that a replay bound again lost its mode

**How it showed.** An actor bound a path and gave it the mode `0o660`. After a recovery it had `0o755`, and nothing was said.

**Found by** programs written to test the last fixes.

**Cause.** The replay made a new socket, and left out the `chmod` as done.

**Fix.** The new socket is given the mode and the owner of the lost attempt's, which it replaces (`_worker/inputs/sockets.py`).

**Test.** `network/socket_loses_its_mode.py`.

**Cost.** None with no failure. If something else has removed the old socket, the new one has the default mode.

**A socket that was bound twice** lost its mode all the same, since the replay's first bind removed the second's file. What is removed is now remembered until its own bind comes. The test is
`network/socket_bound_twice_loses_its_mode.py`. A process that is restored from [a cut](../cuts.md#sockets) needs none of this.

**A replay that died between the two binds** lost that memory. The socket itself now waits under a hidden name, which has its time in it, so any replay finds it at its own bind. At first one of an earlier bind was hidden too, and never removed. The test is `network/socket_loses_its_mode_to_a_second_death.py`.
