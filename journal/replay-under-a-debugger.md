# Running a failed step again, on the user's own machine

## The problem

A trial of the engine as a newcomer found that a failure told its user too little. An exception gave a traceback and no state. A segfault and a
SIGKILL gave the same sentence. A `breakpoint()` in a task ended in `BdbQuit`. The failures that matter in a simulation depend on a random draw
or on another actor's reply, so running the program again does not bring them back.

Recovery already has all that is needed to bring one back: a step's arguments, its history of calls and choices, its tape of inputs, and its actor's
checkpoint. But the tables drop all that when the step finishes, and a task that makes no call never logs its tape.

## The options

Only the last was built. The others were turned down on paper, for reasons of meaning and not of speed.

| Option | Why not |
|---|---|
| Keep the failed job in the tables, with its holds | It would survive the node's death. But holds have meaning: an argument that contains an actor's handle would keep that actor, and its core, for a day. A program that uses exceptions for control would fill three disks. |
| Have the worker keep all that it reads, and write it out when it raises | Every step that succeeds would pay, and a worker that crashes writes nothing. |
| Run it again on the cluster, with a remote debugger | It needs a free worker and an open port, and its submissions would have to be told apart from real ones all through the core. |
| **The node copies the step out of its tables at the moment of failure, and writes a file** | Chosen. A step that succeeds pays nothing. The copy takes no holds and no decision reads it. The price is that it dies with its machine. |

## How it works

A worker whose step raises sends `KeepRecording` before its result. That counts as an output, so the tape goes into the log ahead of it by the
usual rule. The node copies the steps since the checkpoint and the values that they could have read, and another thread adds the blobs' bytes and
writes the file. When a worker dies, the node makes the copy itself, and keeps it only if that crash is the step's last.

`upwell replay` fetches the file and listens on a socket as a node would. The worker that connects is the ordinary one, with no mode of its own but the hook
that calls pdb. The `Player` answers it from the history, and has no connection to any cluster, so it cannot have an effect there whatever the code does.

Because the worker is ordinary, overlapping calls, asyncio, threads and process images needed no code of their own in it. Three things did differ from a recovery:

- A recovery tells the worker when its history is used up, and the worker then draws afresh, so that a bad draw is not repeated. Here the bad draw is the
  point, so it is never told.
- A declared task's kept children are in no history. The player orders the worker to run them when their values are asked for.
- A reply that came by a direct channel may still be in its actor's tray when the caller raises. The runtime empties the trays before it passes on the request.

The name in the error is random, and not the step's ID, because every private node gives out the same IDs, and because twelve digits can be typed.

## What went wrong

The first version wrote the blobs in the order of a hash map, and read them back in the order of the decoded map, which differed. Every test with one blob passed. The one
with two gave the task its reply as its arguments. They are now in the order of their IDs.

## Output and crashes

What C code writes could have been read by a thread in each worker. That thread would die with a crashing worker, just before the stack that it most needs to read, and process images would
have to carry it. So the node reads the pipes. It sees a pipe become readable no later than the result that follows, so output stays ahead of results without a flush.

## What it costs

A step that succeeds pays for nothing but its worker's title and the node's note of whose output a worker's is. These are measured, with eight runs of each
build taken in turn, on cores that were set aside on a machine that was otherwise very busy. The difference is far inside the spread, so they rule out only a
large cost. Each cell has the median and the range.

| | Before (`44182f5e`) | After (`424367f1`) |
|---|---|---|
| Useful utilisation on eight cores (`python -m benchmarks.training --nodes 2 --seconds 5`) | 57.0% (48.1 to 60.5) | 56.5% (53.2 to 61.2) |
| Thousands of empty tasks a second on a private node of four cores (one `get` of 300,000, after 20,000 to warm up) | 96 (85 to 145) | 98 (81 to 122) |

How long a node's loop pauses to copy a recording at the limit of 100,000 entries has not been measured.

## Limits

A recording is limited to 512 MB of values, 100,000 calls and 16 MB of inputs. Long work starts from its last snapshot, which needs the node's libraries and ignores `--step`. After eight failures in a row at one line, a worker records only one a minute. A crash keeps only the inputs read before its last call. Actors with `recovery="restart"` are not recorded.

The node that saw the failure keeps them for a day, up to 1,000 files and 2 GB, under `failures` in its folder. A private node uses `upwell-failures-UID` in the temporary folder.
