# What was under way at a death

**Problem.** A death just before the other side acts, and one just after, leave the same log. To repeat is wrong in one and to skip in the other, so no engine can be exact. Upwell repeated a command,
a request or an open conversation, and said nothing. It was as silent when a task that kept crashing itself was made to forget its changes.

**Options.**

| Option | For | Against |
|---|---|---|
| Always raise that the outcome is unknown | Nothing happens twice | Most commands and requests are harmless to repeat, and a machine's death would fail their tasks. A simulator behind a socket is rebuilt only by sending all again |
| Always repeat, and warn | Deaths cost only time | A robot moves twice, and nobody can prevent it |
| Repeat and warn, but raise if no retries were asked for | `max_retries=0` already means "not twice" to a user of Ray | A task with that setting can now fail of a machine's death, which it could not |

The last was chosen (`_worker/inputs/repeats.py`). The error is raised inside the code, at the place, so that it can be caught, and it is logged as that request's outcome. It is no `OSError`, which a client would retry.
A call that has been answered never raises it: its replay would differ, and its actor die.

**Knowing that it was begun.** A command was saved as begun already, and a connection had its number saved. A `POST` was not: it was preceded by a save only if there were new inputs. It now has a mark, so it always waits for two saves.
A connection on which nothing was said has a mark too, or every probe for a server would count. The warning names a command's program and a request's host, and no more, since arguments and queries hold secrets.

**A task that crashes itself.** Its node compares what the step remembers before and after each crash, and tells the driver when that has shrunk (`execution/forgetting.rs`). So does a worker that does again what followed its marker.

**What failed.** To take a differing call of such a retry as a new one cured [R10](bugs/R10-retry-given-fatal-input.md), and made a task pay two amounts and report one (`fresh_inputs_disagree_with_calls.py`). An error is better than that, so it was taken out.
Markers stay for the same reason: without them, programs that are exact today would repeat a row.

**Cost.** One more save for a request that changes something and follows no new input. Not timed. Five tests that killed a worker beside a running child, an open stream or a fatal input now expect the warning.
