# R803: a recovered job's inotify is silent

**How it showed.** An actor watched a folder with `watchdog`. After its worker was killed it was told of no file, and nothing was said.

**Found by** [the workloads on real libraries](../library-workloads.md), as `WatchedFolder-actor-storm`.

**What is known.** No image holds an inotify descriptor. The first release's actor died in its replay, which was at least loud.

**Still open.** `tests/bugs/reruns/restored_watch_sees_no_file.py` shows it. No fix has been tried.
