# K862: a library's thread can use the session before a restore has taken it over

**Found by** restoring actors that keep children. The worker panicked with "a worker's session ends with its connection".

**Cause.** After an ordinary image the other threads run at once, and Python takes over the session later. A cut does that before any thread runs.

**Still open.** Children no longer wake such a thread, but a timer may.
