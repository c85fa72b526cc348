# S7004: shutdown of a machine counts as a crash

**Found by** a tester of 0.3.0. LOST state and ERROR. It takes one ordinary fault: a machine is shut down, which sends SIGTERM to every process on it. That is what `reboot`, `poweroff` and a cloud's stop do to a node that was started from a shell, and systemd to a unit without `KillMode=mixed`. Right: all three go on elsewhere. They do in the control, which sends SIGKILL to the same processes: pulling the plug is safer than shutting down. It was first seen on a hundred nodes, when a rack was shut down in that way.

**Cause.** crates/runtime/src/sessions/deaths.rs tells only a worker's own signals from others, and executor/deaths.rs (`remove_worker`) charges a crash whether or not the node is leaving.

**Fix.** [A machine that shuts down is a lost machine](../shutdowns.md).

**Test.** `tests/bugs/membership/shutdown_of_a_machine_counts_as_a_crash.py`.
