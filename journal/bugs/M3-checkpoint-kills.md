# M3: a checkpoint kills a large actor

**How it showed.** An actor with about half of its machine's memory is killed by its own checkpoint, again and again.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** An image wants free memory of three times the actor's own. After three refusals the actor turns to a pickle, for which
nothing asks whether there is room.

**Fix.** With less free memory than that, the image goes by way of the disk. It took room in six places:

| Where | Now |
|---|---|
| Its file was in memory | It is a nameless temporary file |
| Each page that changed while it was written took another | The actor waits until it has been written and tried |
| Its trial restored it beside the actor | The trial's large regions are maps of another such file |
| The node's store, or else a whole copy in the worker that was then sent | The node refuses a worker shared memory that the machine cannot spare. The worker sends it piece by piece, to [the swap file](../memory-budget.md) |
| A delta could be 250 MB, three times over | It is declined beyond a quarter of the free memory, and a chain ends at half |
| A restore had the image beside the process | It moves the image to a file first, if it must |

An actor no longer turns to pickles unless there is room for one, or a reply waits for it.

**Not taken.** To leave out the trial would be quicker, but the history is cut on its word. To let the actor run, and give the image up once memory ran short, is a race with the kernel.

**Tests.** `tests/bugs/memory/checkpoint_kills_large_actor.py`, and `large_actor_comes_back_from_its_image.py`, whose actor has 70% of its machine and changes all of it in each call.

**Cost.** Such an actor stops for as long as its image takes to write. The base of a chain of cuts still needs three times the memory, so an actor with threads then has routine images alone. So does the trial of a process with children.
