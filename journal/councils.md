# Councils: one Raft group for each set of voters

**Problem.** Raft assumes that a restarted voter has the disk that it left. Ours may come back with an old or empty
one, and cannot tell. Reading `raft` 0.7.0 showed two more troubles: election timeouts come from `thread_rng`, and a
configuration change is a protobuf inside a log entry, which would put network bytes in front of that parser.

**Options.**
- One long-lived group, with a Raft ID for each incarnation, learners, configuration changes and snapshots. It still
  needs a separate way back once most voters have restarted. Not built.
- A group with fixed seats, whose last entry names its successor. Chosen.

**What follows.**
- A seat ends with its process, so terms, votes and the log never go to disk. A new voter gets the state as every
  other node does, so there are no Raft snapshots either. A log is cut by starting a new council with the same seats.
- Only one delta is in flight, so a voter's disk holds just the state and at most one delta in doubt.
- The library is never ticked. Our own timers call `campaign` and `ping`, so a seed replays exactly.
- A join and the council that seats the joiner are one entry. Otherwise there is a moment at which three nodes have
  joined and killing the founder stops them all.
- When most seats have ended, all of the council's nodes, or a majority that are [sure](bugs/S6-machine-never-returns.md) of their disks and not all restarted, run one round of Paxos for the next version. One good disk
  among those that accepted a delta is enough to keep it.
- A cluster of one or two machines seats every node. A larger one seats one for each machine, even while only two are up.
- Four nodes have four voters, not three. That tolerates no more deaths, but each commit is on three disks.

**Old disks that remember old councils.** Former voters keep writing the state, so one of them always answers with
the later council. The exception is the founder's first council, which has nobody else. A founder that finds that one
on its disk waits a second, and for all of its contacts, and the leader keeps calling a dead founder. [Old disks](old-disks.md)
has the rules that were added later.

**Evidence** (simulated). `COORDINATOR_SEEDS=20000 cargo test -p upwell-coordinator views_agree` passed, with one bad
disk allowed in each storm of faults. Two bugs were planted, and both gave two views with one version: ignoring the
delta in doubt during recovery (seed 1), and acknowledging before the sync (seed 412, so the default runs 500).

**Cost.** A voter rewrites the whole state for each change. [crowds](crowds.md) says what that comes to.
