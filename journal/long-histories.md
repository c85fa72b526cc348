# A task with millions of calls behind it

**Problem.** A running task's history cannot be cut, and the task holds all that it has made. When its node dies, the heir reads
the tables back and moves the task. We timed each record of `python -m benchmarks.endurance history --calls N`, with four
nodes on two or three cores of a busy machine. All figures are *measured*, in single runs.

| Seconds | 1,000,000, before | After | 3,000,000, before | After |
|---|---|---|---|---|
| The heir reads the tables back, beside its loop | 1.9 | 1.8 | | 4.7 to 7.0 |
| The record that sends the task | 0.40 | 0.15 | 1.8 | 0.3 to 0.4 |
| The longest record that receives it | 0.72 | 0.16 | 2.4 to 3.1 | 0.4 to 0.8 |
| An actor that died with it answers | 5.0 | 4.3, 4.7 | **not in four minutes** | 8.7, 10.2 |

A node that is silent for 1.6 s is taken for dead. So at three million, whichever node sent or received the task was fenced,
and the next one tried the same. On eight cores it had got through in 28 s.

**Chosen: the holds travel ahead, as *luggage*.** They go in letters of 5,462, and the job follows. Letters keep their order, so
the job finds them all there, and a running step holds what it always did. The sender's holds simply become those that it
keeps for the receiver, so it looks none up. Holds are also given up by rations of 43,696, when a job ends and when they come
back, since ending such a task is as long a piece of work.

**Dropped on paper: leaving the holds behind**, under one object that the task holds. Nothing would travel. But a replay's reads
would then borrow each value anew, and a borrow can lose a race with the release of that one object after a second move. A
thread of the task that reads outside its step would find the value expired.

**What failed.** With luggage in place, three runs at three million took 21 to 28 s again. A replay had meanwhile begun to ask for
all of its values at once, in one record of up to 1.9 s. It now asks ahead for the first 16,384.

**Spilling to disk is not built.** Most of a history's weight is the results that the task holds, and its process may name any of
them at any time. The tables would have to wait for a disk in the middle of applying a record, on every copy that replays it.
So memory grows with the history, and so does the time to read it back, by about 2 s for a million calls. The history's own
entries still travel in one letter, which by the figures above would silence a node somewhere from six to ten million calls.
The driver is told once, at 100,000.
