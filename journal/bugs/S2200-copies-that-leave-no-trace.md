# S2200: folders that were copied without a trace go on without the last voter

**Found by** review of the fix for [S1609](S1609-majority-waits-for-a-voter.md), which brought it. No release has it.

**How it shows.** Two nodes of three are killed, and go on from snapshots of their disks on other machines. Later all are down, and the originals are started on machines that never rebooted, while the third is late. They go on, and what was saved meanwhile is gone.

**Cause.** It is what is left of [S24](S24-moved-folders-come-back.md). A seal is broken by a reader, and a snapshot of the device reads no file. Nor does a `noatime` mount note a reader, and a running node mends its seal.

The tester of the fixes found a way with no copy at all: empty nodes take the two IDs, and an operator gives `upwell resume`, though the originals later return. When the third arrived, **it could be the one that stopped**, since both sides had recovered from one state and the higher version won. Read-only mounts and `O_NOATIME` readers leave no trace either. An incremental copy was a third way, until each mending made a new file.

**Narrowed.** A recovery's ID now has its date, and of two from one state the second stops, since it had forgotten the first. A wrong clock only stops the other side, and neither deletes anything.
The voters also wait if a node without a vote remembers the very next version, and none of them knows it. That node had been believed only from two versions on, and a move makes one.

**Weighed.** To stop whichever side rested on seals needs no clock. But a cluster that had rightly gone on from its seals could then be stopped by a stray backup, as it could if both sides stopped.

**Why it could not be narrowed to nothing.** [No rule](../old-disks.md) can tell this run from the one in which B9 demands that a majority goes on. B9 was chosen at first, since a kill of every node is far commoner.
Waiting on every `noatime` mount would narrow it, and would break B9 on many servers.

**The second reader's verdict:** the proof is sound, but a seal shows only that a folder was not read, and the rule needs that no recovery went on without it. No loss was found without a copy or an operator's word.

**Fix.** The seal is gone, and with it the dates in recoveries' IDs and the wait for the very next version, which only narrowed this bug. Choosing B9 over saved work was wrong: a failure may cost time, but never an answer.
In the model, `Defect::TrustsAMajorityThatIsSure` is this bug, and forks.

**Tests.** `originals_of_snapshots_come_back.py` and `replaced_voters_come_back.py` in `tests/bugs`, and `originals_whose_copies_have_gone_on_wait_for_the_other_voters` in the coordinator.
