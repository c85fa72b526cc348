# Who runs next

Under a backlog, each node keeps these rules among equal priorities. [The manual](../docs/placement.md#who-runs-next) has the short form.

| Rule | What you see |
|---|---|
| Programs share evenly | A core that comes free goes to the program whose tasks hold fewest, and so for GPUs and other resources. Actors and groups do not count, since they cannot give anything back |
| Work that has begun goes first | After a failure it gets its bundle back before waiting work does. A task keeps its GPUs and custom resources through a crash of its worker, and is first in the queue for them after its machine has died, but for its program's deeper tasks |
| Large requests do not starve | Freed cores are held for a task, actor or placement group that needs several |
| Consumers go first | A function that takes refs goes before a backlog of others, so results are used as they are made. The backlog still gets one turn in 33 |
| Other functions take turns | One evaluation does not wait for a thousand queued rollouts |
