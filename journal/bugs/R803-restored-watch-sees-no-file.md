# R803: a recovered job's inotify is silent

**How it showed.** An actor watched a folder with `watchdog`. After its worker was killed it was told of no file, and nothing was said.

**Found by** [the workloads on real libraries](../library-workloads.md), as `WatchedFolder-actor-storm`.

**Cause.** No image held an inotify descriptor. A cut left it out, and `watchdog` takes `EBADF` for its own closing.

**Fix.** An instance comes back with its watches under their numbers, with the events that it had queued, and with more for how each folder now differs from its listing in the image (`crates/snapshot/src/descriptors/inotify`).
A `timerfd`, a `signalfd`, a `pidfd` of the process itself, and files of `/proc` and `/sys` come back too. The kernel made three things hard.

| It does not | So |
|---|---|
| Say what path a watch has | `inotify_add_watch` is overheard. A folder that has been renamed is looked for by its inode |
| Let a queue be looked at | A *twin* with the same watches is read at each capture. The queue is as many of its last bytes as `FIONREAD` says. If it reaches further back than the twin, there is no image yet |
| Let an event be written | Each is acted out in a scratch folder that has the watch's number meanwhile. The `IN_IGNORED` of those watches is lost, since the queue is kept full |

A pipe in the descriptor's place, fed by a thread, would have been easier to fill. But each later `inotify_add_watch` would have had to be redirected, and reads kept to whole events.

**Its own writes were told twice,** in the first runs of `WatchedFolder`: once from the listing, and again as the restored process repeated them. Each opening of a watched file for writing now has a cut ahead of it, which names
the file (`crates/recorder/src/files/watched.rs`), and no `IN_CLOSE_WRITE` is made up for one that the process will close itself. A mark on the file would have needed no cut, but a death could come between the two.
A rebuilt folder also had the same inode as the lost one, so all its files seemed replaced. Its date of birth now counts too.

**What leaves no trace cannot be told.** No process watches while the job is down. A folder in which a file came and went, or was only read, is the same afterwards as one in which nothing happened.

**Tests.** `restored_watch_sees_no_file.py`, and `crates/snapshot/tests/images/kernel_objects.rs`.

**Cost.** Each capture lists each watched folder, and a watcher takes two of the kernel's instances. Not measured.
