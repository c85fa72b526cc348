# Recording a step's inputs

## The problem

A replay is matched with its history call by call. One `time.time()` in an argument made the first call differ, and every later
call was then applied again: a task that made 100 calls had 160 applied. Of 27 small ordinary programs that each met one node's
death, one was right. The documents excused this, and told users to seed their generators and avoid clocks.

## Options

| Design | Verdict |
|---|---|
| Checkpoint every actor with every reply | It does nothing for tasks, or for the calls that a method makes before it replies. The main job's simulators would send 1 MB for each step of 6 ms. Kept as a fallback, for small actors that touch the outside world. |
| Derive entropy and time from the step's ID | Nothing to log, but IDs are no secret, time would be false, and a call that crashes on a draw would crash for ever. |
| Intercept in C, with `LD_PRELOAD` or seccomp | It sees everything, and cannot tell who is asking. The interpreter's own timeouts must get the real clock, and a stale one hangs a lock. |
| Python's audit hooks | They fire for neither clocks nor entropy, cannot change a result, and tax every audited event of the process. |
| **Stand in for Python's functions, in the worker's template** | Chosen. The frame of the caller says whose read it is. |

Those were weighed on paper. Only the last was built, with the first beside it.

## What makes it cheap

**Inputs wait for an output.** They are logged just ahead of a submission, a streamed item or an actor's reply, in the same write. So
they need no save of their own, and a task that only computes its result logs none.

**Inputs are kept by the place that read them.** One sequence would be shifted by every lazy import and cold cache, since a fresh
process reads more than a warm one. A place that only the replay reaches is shown the last replayed time, so that time stays in order.

**A time that is only compared is recorded as the comparison's outcome.** `while time.time() < end` reads the clock millions of times
a second, and even one byte for each is megabytes a second. Rounding the clock, or fitting a line to it, would change what programs
measure. Instead the bytecode after the call is read once. If the value goes straight into a comparison, the code gets an object that
compares with the true time and logs a run of equal outcomes. A million rounds take under 20 bytes. A loop that stores the time first
still costs a byte or two a round, and its actor is checkpointed instead once that is the smaller.

**Global generators are seeded at their first draw.** Seeding three of them costs more than an empty task does. NumPy's is reached
under many names, but each draw takes its lock, so the guard is that lock. PyTorch draws in C, so once it is imported each step seeds it.

Measured on 32 cores, four runs of each in turn, just before and at `c2e18fb`, where the main job still timed itself by the recorded
clock. Medians, and the worst run:

| | Before | With recording |
|---|---|---|
| Main job, ordinary code (`python -m benchmarks.training --seconds 8`) | 60.4% (55.3) | 59.0% (57.2) |
| Embedded, a loop of empty tasks, a second | 162,000 (141,000) | 163,000 (57,000, on a disturbed host) |
| Embedded, a loop of empty actor calls, a second | 123,000 (121,000) | 117,000 (53,000, the same run) |

The difference in utilisation is within the runs' spread. On a busy machine a recorded `time.time()` took 0.3 µs where the real one took
0.08, `random.random()` 64 ns for 52, `os.urandom` and `datetime.now` 3 µs, and opening and reading a small file 29 µs for 16.

## Threads

Matching by content alone was the first idea, and it is wrong for four threads that each call `counter.add(1)`: the count is right,
but replies change hands, and the calls made from them differ. So work that is given to an executor, and each asyncio task, is a
*branch* with a name that every attempt agrees on. Bare threads may take their work from one queue, so they look in their own history
first and then in each other's.

## Wrong guesses

- **That a file's existence should simply be checked.** An actor that loads a checkpoint `if os.path.exists(path)` would load one that
  it saved later. Replaying the answer breaks the other common idiom: `makedirs` after a replayed "no" finds the folder there. So
  actions are recorded too. They are tried again, and give their first outcome.
- **That an error from the first action beyond the record means that the lost run had done it.** That hid real errors, and gave `None` for
  what `shutil.move` returns. Now an action that would fail if repeated saves its intent first, with what it found, so the re-run knows which
  it is. That costs a save for each such action, so a step gets 256 of them. Past that, and where calls overlap, the error is raised with a warning.
- **That a replayed seed is enough.** A task that crashes on one draw in ten would crash on the same draw until its retries ran out.
  Streams are now seeded again when the replay catches up, and the point at which that happened is itself recorded.
- **That a PID can be left out of a comparison wherever it appears.** In a container a PID is a small number, which a counter passes
  through in one attempt and not in the other. The first run records which parts of a value it left out, and a replay leaves out those.
  It finds that record by the value's content too, since it may never have asked for its PID: see [the bugs](bugs/early.md#an-argument-that-equalled-a-pid-made-a-re-run-fork).
- **That two crashes at one point are the input's fault.** When all of a node's workers are killed together, a task is moved to an idle one
  that is dying too. The independent audit hit that in two runs of four, and the task lost its inputs. A crash now counts only if the
  attempt had got through its whole history.
- **That a task's threads can share one stream, and a response can be read ahead.** Threads race for draws, so each has its own unless the
  task chose a seed. A response of unknown length may never end, so it is recorded piece by piece as it is read.
- **That only a call or a reply depends on an input.** A second audit had an actor number its files by counting the folder. Killed between the
  write and the reply, it counted its own file and wrote the episodes again. An actor's inputs are now saved before it opens a file for
  writing. They are dropped if only the worker crashes, since `if not exists(marker): touch(marker); crash()` must get past its crash.
- **That the end of the tape marks the end of the replay.** One seed may last for a hundred calls. The node now says when the
  history is used up.

## What is left

C code that reads entropy, clocks or sockets itself is invisible. Its reads of files show in the kernel's count for the thread, which
is looked at after an actor's calls, at most every 0.2 ms. A task has no such check: what it reads matters only through its calls,
and those are compared.
