# F293: a replay could not bind a Unix socket on which its lost attempt still listened

**How it showed.** Two nodes saw the same folder. One froze or was drained, and its actors died for good: their constructors raised `EADDRINUSE`.

**Found by** programs written to test the fixes to the cluster.

**Cause.** A replay removed the socket of its lost attempt only if that refused connections. A frozen or leaving worker still listens.

**Fix.** The first attempt records a time, and every attempt gives its socket's file that time. A replay removes a socket that has it (`inputs/sockets.py`). Another's socket is left alone, as before.

**Test.** `network/frozen_listener_keeps_its_socket.py`.

**Cost.** One `utime` for each such `bind`.

**Limits.** It takes a file system that keeps nanoseconds, and a worker that did not freeze between the two calls.

**What stayed open.** An abstract address or a fixed port cannot be taken from a frozen worker on the same machine, so an actor whose constructor binds one dies in its replay there (`network/frozen_listener_keeps_its_address.py`). No fix has been tried.

**Second fix.** Whoever binds a fixed port or an abstract address leaves a note on its machine (`inputs/addresses.py`). A later attempt of the same job that finds the address in use first makes a save, which only the present attempt can,
then kills the process that the note names, and waits up to 70 s for the port. With no note the error is raised at once, since code may be looking for a free port. To wait alone would never end while the worker is frozen.
A container that shares its host's network but not its `/tmp` has no note, and still gets the error.
