# F1312: a snapshot cuts a child's blocking write short

**Found by** a review of the fix for [F1301](F1301-snapshot-cut-a-write-short.md).

**How it shows.** With no fault, a child's one `write` of 1 MB to a pipe returns early. Code that checks the count, as the C library's streams and Python's files do, is unharmed.

**Cause.** Children are stopped by `ptrace`, which interrupts a call as a signal does. By reading, an `epoll_wait` with a timeout returns `EINTR` there too.

**Still open.** Nothing was tried. A child has no stub that could move the rest, so one would have to be put in it.

**Test.** `snapshot_cuts_a_childs_write_short.py`.
