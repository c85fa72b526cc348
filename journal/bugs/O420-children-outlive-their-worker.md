# O420: a crashed worker's simulator lived on, and was stepped twice

**How it showed.** An actor started its simulator as a server on a fixed port. Its worker alone was killed. The new server could not bind, and the replay
stepped the old one again: 7, 8, 9 for 4, 5, 6.

**Found by** a program that was written from the documents.

**Cause.** Children were killed only when the node ended a living worker, by walking down from it, and only in its process group.

**Fix.** A worker has a mark that all of its descendants inherit, whatever they do about parents, sessions and variables (`link/src/leftovers.rs`). A marked process whose worker has
died is killed: by the template before it reports that death, by the template if the node dies, and by the node if the template does. If both die at once, the next node or the next worker to start
a process on that machine does it.

The hard part was what must *not* be killed. A replay starts again only what the code had not seen end.
- A daemon that `subprocess.run` has left is not started again, and its answers come from the log. To kill it would have broken a program that was right. So each command has a number in the mark, and its end releases what it left.
- A finished task is not run again, so what it has dropped, or set apart in a group of its own, is released. A `Popen` that it keeps in a global is the worker's, and ends with it.
- Nor is a constructor that a checkpoint has passed. The first fix missed that, and killed a server that nobody then started: a probe found 19 of 36 cases wrong that had been right. A checkpoint now releases
  all but the commands whose `Popen` is kept, which a restoring hook starts anew. If the restore falls back to a replay, that meets the old child, as it did before.
- A job that is killed or stopped is not run again either, and its groups last, as the documents said.
- `multiprocessing`'s resource tracker and PyTorch's manager remove the dead worker's shared memory, which a replay may make again. They are left to end by themselves.

**Not taken.** A cgroup for each worker needs delegation, which most users lack. A worker as a subreaper would have had children that it never made, and so no image. A process group for each worker misses `setsid`.

**Tests.** The programs of O420 in `tests/bugs/processes`.

**Cost.** One pass over `/proc` when a worker or a command ends, and none for a task that starts nothing. A pass took 1.4 ms with 631 processes, on a busy machine. A program that sets its own `RLIMIT_RTTIME`, or becomes another user, loses the mark.
