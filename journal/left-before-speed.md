# Which wrong answers had to go before speed work, and what became of them

**The rule.** A bug that loses data or gives a wrong answer is mended, or made an error, before any work on speed. It may be given up only after a real attempt or with a proof, which a second reader checks.

**The bugs that were listed after 0.2.0** were sorted once. An effect that is made twice is a wrong answer, and an error or a wait is not.

| Kind | IDs |
|---|---|
| Lost or wrong | C1708, C2457, F2101, F2114, F2453, F2700, F2704, F2709, F2851, F2852, F2900, F1907, G2008, G2455, K2354, R1908, R2556, S2200, U2653, U2654 |
| Only errors, waits or slowness | G1711, M1218, M2502, M2800, N1, S2205, S2461, S2804 |
| As in Ray | G2460 |

**The last clauses** were silent or only warned of once each bug's own program was right. Each ID's page has the fix, or the attempt and its numbers.

| ID | Mended, or made an error | Given up |
|---|---|---|
| R3201 | A native draw ahead of a connection, or of its first answer. A recorded value that a child sends from shared memory | A native draw after an answer, over TLS, or by a child; standard error; writes under `unrecorded`; an obstructed print. Each attempt failed right programs, or slowed them thirtyfold |
| F2704 | Archives in a task's globals, a command that reads a pipe, a concurrent actor's HDF5 file | A worker that is killed |
| F2851, F3400 | A longer line's ending, `EIO` and quotas, an outsider's truncation | Files without attributes; another mount, or Linux before 6.8 |
| F1414 | A native append, a joined fork | An increment, and what follows the last note of progress, by proof. A bare fork with no cluster |
| F11, F13, F85, F480, K671 | A pool's piece, an insert, an update that adds to its column | Answered calls and commands that were under way: the attempt failed all five right programs. Other updates |
| R540 | An open constructor, a concurrent open call, `getsockname` | |
| F6, L7 | A native fork, answered calls, a command's other uses of a PID | A child and an outsider that change the same bytes, by proof. A lasting fork with no checkpoint of any kind |
| F121, K140 | | Tasks with no retries; processes outside the cluster |
| G2008, F2453 | Writes, commands and requests that a fresh transaction alters or omits | Retries that differ by a clock: the attempt made 3 of 7 right programs raise |
| C1708, F1533, F356 | Commands that join the cluster, native code in a lost folder, a socket's mode | C's `system`, an answered call's child, a bare environment; a child's native listings |
| C2457, G3300 | | Both attempts broke programs that are right |

Most of those who checked a given-up clause read its attempt, and did not run it again.

**The price.** Some programs that came through a failure by luck now raise: a command that only reads from another's actor, and native code that lists a lost folder for its own files.

**Second readings found more than they were asked to.** F4301, F4302, F4304, R4150 and R4300 were silent, and all but the last two are in 0.2.0. So were those that the promise check then found. All are mended.

**Wrong guess.** That a bug is closed once its program is right. Three of the first fixes above broke right programs or lost data, and only their second readers showed it.
