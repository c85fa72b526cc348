# Which wrong answers had to go before speed work, and which are left

**The rule.** A bug that loses data or gives a wrong answer is mended, or made an error, before any work on speed. It may be given up only after a real attempt or with a proof, which a second reader checks.

**The bugs that were listed after 0.2.0** were sorted once. An effect that is made twice is a wrong answer, and an error or a wait is not.

| Kind | IDs |
|---|---|
| Lost or wrong | C1708, C2457, F2101, F2114, F2453, F2700, F2704, F2709, F2851, F2852, F2900, F1907, G2008, G2455, K2354, R1908, R2556, S2200, U2653, U2654 |
| Only errors, waits or slowness | G1711, M1218, M2502, M2800, N1, S2205, S2461, S2804 |
| As in Ray | G2460 |

**What is left.** These clauses are silent or only warned of, and have neither a fix nor a checked proof. Each ID's page has the rest.

| ID | Clause |
|---|---|
| R3201 | A native draw, or a child's own draw, that is sent on a kept connection or standard error. Memory shared with a child; writes in `unrecorded`; a print that is obstructed for 20 s |
| F2704 | A task's archive in a global; a command that still reads an actor's pipe; a global HDF5 file of a concurrent actor that ends itself |
| F2851, F3400 | A longer line's ending passes for a native append; a deferred append meets `EIO`; an outside truncation passes for a power cut |
| F1414 | Crashing code repeats a file's increment, a native or a fork's append, or what followed its last note of progress |
| F13, F85, F480, K671, F11 | An answered call, or a command that was under way, repeats writes. A pool's piece is not compared |
| R540 | An open constructor or a concurrent actor's open call goes on after it differs. So does an actor with threads that has called `getsockname` |
| F6 | A child and an outsider change the same bytes; a native fork; answered calls with no snapshots |
| F121, K140, L7 | Tasks with no retries; processes outside the cluster; a command's other uses of a PID |
| G2008, F2453 | Retries that differ by a clock or a file; omitted writes, commands and requests |
| C1708, F1533 | Native forks and commands that join the cluster; native code in a lost folder |

**No second reading yet:** SQLite's commits by the WAL's frames, `checkpoint="every_output"`, edits in `upwell replay`, a bare fork's calls, and the last mends of each area.

**Two trials for running ahead** are kept as patches: [behind the gate](patches/run-ahead-behind-the-gate.diff), and [with every append deferred](patches/defer-every-append.diff). The second gained nothing on a crowded machine, since the next call still waits for the append.
