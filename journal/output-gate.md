# One gate for all that leaves by a system call

**Problem.** A call or a reply waited for the log, and for a checkpoint after noise. A change by native code waited only for its step's submission and its own thread's tape. So it could show a native draw, a native clock or
another thread's input that no recovery would repeat ([F480](bugs/F480-native-change-ahead-of-the-log.md)). And a machine that thawed went on writing ([F121](bugs/F121-thawed-append-after-its-save.md)).

**Decision.** [The net](the-net.md) sorts each call that others could notice (`interpose/src/x86_64/outputs.rs`), and one function holds it (`python/src/noise/output_gate.rs`), in whichever thread it is made.

| The call | Waits for |
|---|---|
| Reads or closes a pipe or a socket, locks, reaps, or writes a file that it has begun afresh | The submission, and the tapes of all the job's running steps |
| Prints, writes to a pipe, a socket or a device, signals, or is unknown | Also the clocks that native code has read, and the lease |
| Changes a file or a folder, or starts a process | Also a cut, if native code has drawn entropy, or a library's own thread has read the time of day |
| Is logged by a stand-in or on the tape | Its own save, which takes a cut along after such a draw, and the lease |

## The lead

A step begins before its submission is saved, and its inputs are sent with no wait. What a worker knows beyond the saved log is its *lead*. The log is saved in order, so the session keeps it as two numbers (`session/src/lead.rs`):
the first request whose confirmation covers what it has been told, and the last that had inputs. They replace a count of orders, which took inputs for saved once an item had carried them off.

### Calls that others account for

The gate above passed whatever a stand-in had claimed, and so a send on a kept connection showed a key that was lost ([R3201](bugs/R3201-send-showed-a-lost-draw.md)). A second hook now sees each call that others could notice, whoever accounts for it (`interpose/src/x86_64/lead.rs`).

| The call | Waits for |
|---|---|
| Sends on a connection | All that an unclaimed send does. Its stand-in [sees to native draws](bugs/R3201-send-showed-a-lost-draw.md#a-native-draw-on-a-python-socket) |
| Writes to standard error, or prints as a module is loaded | The lead and the inputs, but never a cut |
| Any other, such as a write under `unrecorded` or the engine's own | What the worker has been told |

The last two rows use `AwaitSave`, which overtakes whatever waits for a cut. A confirmation would not do: the thread that takes a cut makes such calls, and would wait for itself.
To save the inputs ahead of every claimed call was rejected, since the stand-ins for files choose which of their changes need a save.

Standard error used to pass, since `malloc` writes there with its lock held. Only that passes now: a `writev` whose first part lies in the C library. It has no cut, since a failed assertion writes there just before it aborts, and so would each process that went on from that cut.

A first version counted each unconfirmed submission as lead. A declared task that stops its own node and wakes it from a timer then waited for good. Declared code has asked not to wait, so only a batch's submissions count.

### Prints

| Option | Why not |
|---|---|
| Wait in the worker, as a native write does | Each line of a loop that reads a clock would cost a save |
| Hold it in the node, and send no inputs | That covers arguments, and not the step's own draws |
| **Send the inputs ahead, and hold it in the node** | Chosen ([R3200](bugs/R3200-print-showed-a-lost-draw.md)) |

The node holds each until the log is saved as far as it went when the print came (`node/src/shard/log/prints.rs`), and starts no save for it. It lets them out ahead of the results of the same save. Beyond 64 MB it only counts lines.
What it reads from a worker's descriptors joins the same queue. A submitted script's output goes the same way, from its relay.

While outputs wait for cuts, inputs do too, so a print stays behind them and asks for a cut that nobody waits for. So does the first print after a native draw. A task's last prints follow its result, which takes the place of that cut,
and a process that ends itself lets them out at once. With 4 MB held, each print pauses its thread.

Those cuts then last for the work item's life, which made an actor's calls 1.4 and 3.6 times as slow in two noisy runs, for one draw and one print in its constructor. So a worker's first three such prints by its main thread take a savepoint instead, as a call would.
A submitted script's relay is another thread, so a script that prints after a draw, and before its next call, still turns to cuts.

A private node saves nothing, so there the inputs are only sent ahead of a print or a send. At first a print took a cut there too after a native draw, which no change does. One such print made the rest of Python's tests of `os` six times slower.

### What it does not hold

- Anything of a program that runs ahead, but for its prints' stay in the node.
- A native draw on a private node, on standard error, or on a connection that no stand-in follows: gloo and gRPC would take a cut for each packet, and a cut finds its connections reset. Standard error also passes inputs that wait for a cut.
- A print whose cut has been obstructed for 20 s. To fail a task for it, as for an output, would end programs that only log their progress.
- A step's inputs, from a change to a file under `unrecorded`. That is meant to be made in every attempt.
- A clock that a child process has read. Its random numbers follow from a seed that is saved, and so come again.
- Stores to memory that is shared with a child, though [its sends wait](bugs/R3201-send-showed-a-lost-draw.md#memory-shared-with-a-child), and the handlers of signals that cannot be postponed.

Workers [run ahead behind it](workers-run-ahead.md).

## Which cut

A cut that holds a connection is [kept in reserve](reserve-cuts.md), and the job is replayed first. That replay would draw again. To make every such cut current would reset the connections of programs that are right today,
as of one that logs in to a database and then appends to its log. So a logged change keeps the reserve, and the replay turns to it when it comes to a new change while logged ones lie ahead.
An unlogged one leaves a replay nothing to compare, so its job keeps to its cuts.

At first glibc's own draws counted, and it draws a name for each semaphore. So an actor with `multiprocessing` took cuts for life, and a step of `AsyncVectorEnv` went from 110 ms to 850. A file from `mkstemp` counts instead.
And each native link had a cut, so programs that mark their first attempt by one never got past it.

To count every unrecorded input as a draw was weighed, and not run: nearly each native writer first looks at a folder.

## Handlers of signals

A handler may have interrupted `malloc`, the session's lock or the interpreter, and a cut needs all three. In the first test a handler's `mkdir` never happened at all. It seems to have deadlocked in the hook for files.

| Option | Why not |
|---|---|
| Another thread saves while the handler sleeps | It needs the same locks |
| Pass the signal to a thread that holds none | A handler that leaves by `siglongjmp` must have its own thread |
| Defer the change, and guess its result | That serves only `write` |
| **Postpone the handler** | Chosen |

A library's signal that finds its thread in the C library, in the engine, or holding the interpreter outside a system call is kept, and a timer sends the same signal every 200 µs (`postponed.rs`). So masks and restarts are still the kernel's.
The interpreter is asked to pause between two bytecodes. After a handler that has waited, the program gets as long again, or a quick timer would starve it.

Native code that keeps the interpreter until its handler has run can have no cut. After 2 s, and sooner each time, that handler runs and waits for the log alone. Faults, `SIGABRT`, `SIGPROF` and `SIGURG` are never postponed,
since their handlers want the place that they have interrupted. What those write is a diagnostic of one attempt.

## The lease

| Option | Why not |
|---|---|
| A save after each gap, as before | It needs a tape and the session's lock, so it missed savers, library threads and handlers |
| A lease that only neighbours' heartbeats renew | A node that reaches neither neighbour may live on through the voters, and would never write again |
| **A lease that the node renews while it is awake** | Chosen |

It lasts 1 s, and a node is declared dead after 1.35 s of silence at the least. A node that finds it run out renews it once a neighbour has heard it 0.6 s after it woke, or after 20 s. It lies at the end of the store's memory.
A worker trusts a look for 250 ms, so most checks are one reading of the clock.

A loop of writes under the net spends much of its time between the check and the call. So a change to a file is the last instruction of a restartable sequence, which the kernel abandons if the thread has been stopped since the check (`lease.rs`).
Four tasks that wrote in a loop all overwrote their successors' files before, in one run. None did afterwards, in ten.

**Cost.** One more `fstat` for each write, which was not measured. A node that stalls for a second holds its workers' changes back for about another.
