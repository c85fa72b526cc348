# Climbing to full size with images

**Problem.** The only run on 2,000 nodes lost its leader to a jam of connections, before images were the default. Nothing has been run on more than 128 nodes since.
No run on real machines has had the leader among its dead.

**The questions, each for the smallest cluster that can answer it.** One machine holds 240 idle nodes, but only 32 with their simulators, and they share one disk and no link.

| Machines | Question |
|---|---|
| 16 | Does the collector keep up where eight nodes share a lock, a link and eight busy cores? Does the job go on when the leader dies, and the drivers' node with it? |
| 16 | Why does one moved rollout in five replay at half a second a step? On one machine, which cannot delay packets, none does |
| 64 | Do eleven sections start, share their weights and recover as three do? |
| 64 | The first run there had two faults of ours. Without them, is the start free of long turns and false alarms? |
| 250 | Do fifty deaths at once still jam the leader? Is every answer right? |
