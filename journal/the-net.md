# A net under the stand-ins

**The problem.** Recovery assumed that whatever no stand-in had seen would repeat. Each library that did otherwise was a bug, and each fix was one more stand-in. Of 79 open bugs, 51 lay in this area, and 37 of the last 61 had come from a fix.

**The decision.** Turn that round. The kernel shows a worker each of its system calls, and one that nothing accounts for is noise. `crates/interpose` does that, and [the manual](../docs/replay.md#unrecorded-operations) says what users see.
Figures are from a busy virtual machine with Linux 7.3, glibc 2.36 and Python 3.11, and vary by a third from run to run.

## How calls are caught

An earlier trial had compared three ways. Syscall user dispatch took 2.3 µs a call, a seccomp trap 2.4 and a seccomp listener 3.3. Only the first leaves children alone and needs no `no_new_privs`, so it is the one.

| Question | Chosen | Instead of |
|---|---|---|
| Where is a thread's state? | Two words that glibc reserves in the thread's control block. The kernel's selector is the first byte | `thread_local!`, whose first use allocates, perhaps inside `malloc`. A `pthread` key is no use to assembly |
| Is a claimed call caught? | Yes | Letting it through for nothing. An import that started a thread, or blocked SIGSYS, would then go unseen, and the second kills the process |
| How are the engine's calls exempt? | Its code is the exempt range, and its imports from libc go through thunks that open the selector | Claims at each entry from Python, of which there are hundreds |
| Where do hooks run? | In the handler, on a stack of their own, with all signals blocked but the one that stops a thread for an image | A stub on the thread's stack. That must save the vector registers, and Go's stacks have no room |
| What if a mask has SIGSYS? | Each of the program's handlers is entered by a wrapper that unblocks it | Stripping each mask, and giving up at `sigsuspend` or `ppoll`, as the trial did |
| When is the flag set? | Before the call and after it | Only before. A cut during a blocked `read` would take it, and what was then read would count as nothing |

A thread that cannot be caught, such as one with a signal stack too small for a frame, leaves the net, and its process is noisy for good.

## Native clocks

To save the process for a clock had been [tried twice](bugs/R8-actor-dies-of-its-replay.md), and would save every step of MuJoCo. So readings go on the tape, by the place in the code that made them.

- **Getting in the way.** To write a jump over the vDSO's entries leaves no way to call them, short of a disassembler. To change its symbols would make `rustix` panic, since that checks that each lies within it (reasoned, not run).
  So the real one is moved, and leaves a plain copy with jumps. An image needs nothing new for that.
- **Deadlines.** A reading that is replayed may be days behind this machine's clock, or ahead of it. Absolute timeouts are corrected as they reach the kernel, and the monotonic clock of the whole process is put forward, so that it never goes back.
- **Estimates.** Python's readings in a busy loop are estimated after 16. All of C++ reads its clocks at one place, so that would have falsified any short timing. Native ones were true for 65,536 in a step.

| A step of MuJoCo's cheetah, µs | No net | Net |
|---|---|---|
| Each reading takes the session's lock | 38 | 98 |
| True readings gather beside the tape | 37 | 100 |
| Estimated ones too | 32 | 42 |

The second gained nothing, since a rollout is past its true readings within 500 steps.

That was measured in one long call, and was wrong for the main job, whose calls last a few milliseconds. Each logged all of its 10,000 to 40,000 readings.
Now a reading is estimated after 128, if it comes within 5 µs of the last. One that comes later may be timing something, and keeps the old limit.

| `benchmarks.training --nodes 4 --mujoco`, useful %, three runs in turn | This engine | `889bb94` |
|---|---|---|
| 65,536 true readings, runs of 20 s | 21.3, 23.2, 21.9 | 41.8, 45.2, 44.1 |
| 128, and a run of estimates is logged at once, runs of 10 s | 33.7, 35.8, 34.2 | 40.8, 43.7, 36.4 |

The two changes were not timed apart, but the second was 7% of a simulator's profile. What is left is the way from the vDSO to the burst, about 60 ns for each reading, of which the burst's lock is the largest part.
A tolerance that grows with the count of true readings would bound the log for any library, but would falsify a loop that times a thousand brief operations.

## What the engine's own Python does

With the net only watching, the main job made thousands of calls that nothing had claimed, nearly all the stand-ins' own: `fstat`, `lseek`, `getrandom`. `UPWELL_TRACE_NOISE` was written to find them.

To ask at each call whether the innermost Python frame is the engine's would have needed no marks. But it depends on the layout of five versions of the interpreter, and it would hide the very calls that a stand-in passes on unrecorded. So the engine says so itself:
a worker is excused outside the user's function, a stand-in for a module's function may look but not change, and classes that record all that they do are marked `@excused`. A mark that is missing costs an image, and no answer.

The first tracer traced its own writes, and signalled itself for each. That queued half a million real-time signals, and used up its user's limit for the whole machine. It now uses a signal that does not queue.

## What is let pass, and why

Each of these is a place where the net trusts, as recovery did before.

| What | Without it |
|---|---|
| Reading what is installed, and all that an import does | Each actor that imports MuJoCo or PyTorch would have an image at birth |
| Writing a file from its beginning | [R96](bugs/R96-harmless-calls-each-saved.md) came back: an image with each call |
| Threads of OpenMP, OpenBLAS and JAX | A call to JAX took 30 ms and not 5, with a cut each time |
| Threads that ran only in a constructor | MuJoCo compiles its model in threads, and would have taken cuts for life |

Expat drew a salt for each parser, since the worker's fixed hashes give it none. It is now given one.

## What it costs

`python -m benchmarks.net_cost`, in µs of processor time, with no saving.

| A step of | No net | Net |
|---|---|---|
| A harmless call | 0.2 | 2.5 |
| A call on a file | 1.4 | 5.1 |
| A native clock | 0.2 | 0.4 |
| The thread's processor clock, on which the main job spins | 0.7 | 0.8 |
| NumPy, PyTorch | Within the noise | |
| CartPole | 5.7 | 6.5 |
| h5py | 328 | 432 |
| A SQLite commit in memory | 93 | 255 |
| Ten echoes by asyncio over TCP | 381 | 929 |

The saving costs far more. A plain actor's noise still takes a whole image. On a crowded machine a call that used `id` went from 2 ms to 272, one by ZeroMQ from 5 to 255, and C's `system` from 7 to 151.
A cut would do in a few milliseconds. But one that is refused lets the output go, where an image that is refused falls back on a pickle, so the two are not yet interchangeable.

## What went wrong on the way

- **The detours for locked files** make the program's `write` and `fcntl` from the engine's code, which the net does not see. It showed as `np.save` turning noisy after a first command: the net had missed a `dup`. They now use libc's own `syscall`.
- **A worker died of SIGSYS in one cut of about 5,000.** A hook's thread could be stopped an instant before its selector was opened, and the return from that stop was caught with SIGSYS blocked.
- **A restore failed on a descriptor that was gone.** It seems that the collector had closed a database between the listing of open files and the image. It is now off meanwhile, and the test that showed it passes.
- **The wait ahead of a change [deadlocked in `fork`](bugs/R600-fork-hung-in-a-replay.md).** It was taken for granted that no change is made with a lock of `malloc` held.
- **The engine's own `kill` of an image's writer was noise,** since that function has no thunk. It helped to hang the main job after a death. The list of thunks is kept by hand, and nothing checks it against the engine's imports.
- **Tests that needed a replay to differ** had used a C clock, or a file under `unrecorded`. Neither differs any more.

## What went, and what is left

The first task's own filter went, with the four hooks on `send`, `unlogged.py`, and the counts of `/proc/self/io` for dormancy. The crate has 2,500 lines.
[patched.txt](../tests/interception/patched.txt) has what is still replaced: **314 names in Python, 51 functions of C and 4 of the vDSO.** Most of those in C stay for nodes with no net, and for files that libraries lock. So does an actor's count of the bytes that its thread has read.
Some see what no system call shows: a pool of entropy that is used, and `std::random_device`.

`getpid` is not virtual. A former PID is translated in each call that takes one. But OpenSSL asks for the PID to know when to seed itself again, and two restores of one image might then draw the same keys.

CPython's `test_signal`, `test_threading`, `test_subprocess` and `test_os` pass under the net, and so do a Go runtime and a JVM (`tests/interception/test_trap.py`). No other kernel, C library or processor has been tried.

## Where the kernel has no dispatch

Kernels before 5.11 are common on clusters, and their nodes had no net. So they recorded no native clock, let a cut [interrupt native waits](bugs/R511-cut-interrupts-a-poll.md), and had no [output gate](output-gate.md).

| Option | Why not |
|---|---|
| Mend each gap by itself | Every later use of the net would be one more |
| A seccomp filter that traps | It has no selector, and kills each child after its `exec` |
| Rewrite the C library's `syscall` instructions | It misses bare calls, and needs a disassembler |
| **The node emulates dispatch by `ptrace`** | Chosen: nothing in the worker changes |

Only the last was built (`x86_64/tracer.rs`). A thread of the node serves each worker. A traced thread is woken even by a signal that it ignores, so a child's end would have cut `epoll_wait` short. The tracer has such a wait resumed.

| µs of the worker's processor time, one run at a load of 90 | No net | Dispatch | Traced |
|---|---|---|---|
| A harmless call | 0.2 | 2.8 | 19 |
| A call on a file | 1.4 | 8.3 | 81 |
| MuJoCo's cheetah | 42 | 39 | 57 |
| h5py | 210 | 514 | 1,399 |
| A SQLite commit in memory | 90 | 322 | 2,005 |

That leaves out the tracer's own time. NumPy, PyTorch and CartPole were within the noise. The refusal was a seccomp filter on Linux 7.3: no old kernel and no gVisor has been tried.

**It has been deleted,** and was last whole in `b0d48d50`. A chain of 30 tasks hung in one run of 27: one worker and its tracer both spun. The cause is not known. The tracer tells a call's entry from its exit only by counting, which is the first suspect.
Its three tests, which passed ten runs of ten, would have failed now and then too. They are in `0b729463`.
