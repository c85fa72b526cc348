# F1907: the rest of an interrupted `recvmsg` lost its descriptors

**Found by** the tester of the fix for [F1312](F1312-childs-write-cut-short.md). By reading, that for [F1301](F1301-snapshot-cut-a-write-short.md) had the same hole.

**How it showed.** A snapshot found a child halfway through `recvmsg(MSG_WAITALL)`. The descriptor that came with the other half was silently dropped.

**Cause.** The rest was received with no room for ancillary data.

**Fix.** A call that has such room is not continued, so nothing is lost (`processes/childs_message_loses_its_descriptor.py`).

**Still open.** It returns early instead (`images/snapshot_cuts_a_message_with_descriptors_short.py`). The kernel overwrites the size of the room as the call is interrupted, so that would have to be read before each stop. That was not tried.

**The later fix.** That is now done. The tracer reads the size from a child's memory just before it asks for the stop, and the net notes it as the worker's own thread makes the call. The rest is received into the same room, and what it has used is reported to the program.
`blocking.c` has both (`recvmsg_descriptor`). It costs one more read of `/proc` for each of a child's threads in each snapshot. A child's call that begins between that read and the stop, and is half done by then, still returns early, as a signal would have it.

A child with a seccomp filter of its own could have no sequel, and no snapshot holds it. So it is no longer stopped at all.
