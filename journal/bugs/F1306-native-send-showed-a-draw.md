# F1306: a native send showed a draw that was then lost

**Found by** the tester of listed bugs.

**How it showed.** A C client sent a drawn key to a server. After a death, two seconds later, it sent another, with no warning.

**Cause.** Only a change to a file's name, or a new process, waited for a cut after a draw.

**Fix.** So does a use of a socket, and its closing is followed by another cut. A connection that is open at a death is still made again by a replay, which may send another draw.

**Tried.** To go on from the cut in that case too. A gRPC client then raised for its reset connection, where a replay had been right.

**Test.** `native_send_shows_a_lost_draw.py`.

**Cost.** A cut for each send that follows a draw, not measured.
