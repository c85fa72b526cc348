# S4554: tasks that each ask for another amount cost the square of their number

**How it showed.** With `memory` worked out from each input's size, 1,000 tasks cost the nodes 0.6 s and 10,000 cost 50.

**Cause.** Each shape has a queue, and each choice of a task walks them all.

**Fix.** Beyond eight queues that differ only in their amounts, a task reserves a little more and shares a queue: under a sixteenth more, or a 1,024th of the node's. It never gets less than it asked for, and a GPU's share is never rounded.
If actors then take so much that a rounded queue no longer fits, its tasks are queued again by their own shapes. Tasks that wait for another node are asked about 256 shapes at a time.

With all of that, 1,000 such tasks cost the nodes 0.3 s and 10,000 cost 1.9.

**Weighed, and not built.** To round every amount would break exact fits, such as two tasks of half a node. To set the further queues aside and open them in turn keeps amounts exact, but no two such tasks could share a dispatch batch,
and a small task could wait behind large ones that never fit.

**Left.** Amounts of CPU, and the tasks of a placement group, still have a queue for each shape.
