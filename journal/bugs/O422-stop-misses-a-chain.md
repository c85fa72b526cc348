# O422: `upwell stop` never caught a chain of brief tasks

**How it showed.** Each task submitted the next and ended. Whichever the command found had ended before its cancellation came.

**Found by** a reading of the code.

**Fix.** Each round also has every shard log that the program is stopped (`store/src/tables/stops.rs`). A task or an actor of it then fails where it would have been placed, unless it is detached.
A driver that has gone leaves no job to name, so the command takes a driver's ID too.

**Test.** `jobs/stop_misses_chain_of_brief_tasks.py`.

**Cost.** A look through at most 256 IDs for each placement, and none on a shard that has stopped nothing.
