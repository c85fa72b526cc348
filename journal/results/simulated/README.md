# Simulated figures

Written by `make scale`. **Every figure here is simulated.** [reports/](reports) has each run's command and counts.
They need not be of one commit, or of one model: for those checked in, `journal/first-scale-runs.md` says which.
Where a cell has two numbers, they are the median node's and the busiest node's.

## The main job at the largest size

| With rewards, and the tasks on top | declared | declared-skewed | declared-48-actors | undeclared | undeclared-skewed |
| --- | --- | --- | --- | --- | --- |
| Steps checked a second | 6,430,000 | 6,430,000 | 15,441,400 | 4,039,200 | 3,914,000 |
| Tasks checked a second, rewards included | 7,989,200 | 7,988,000 | 17,098,800 | 5,577,600 | 5,450,400 |
| Of those, kept by their parents, % | 99 | 99 | 98.9 | 0 | 0 |
| Useful cores of a machine | 20.4 | 20.4 | 48.4 | 12.9 | 12.5 |
| Step overhead p50, p99, p99.9, ms | 0.2, 0.867, 2.29 | 0.2, 0.867, 2.29 | 0.2, 0.903, 1.75 | 3.68, 7.84, 14.5 | 3.81, 8.83, 15 |
| Task overhead p50, p99, p99.9, ms | 0.12, 0.12, 3.07 | 0.12, 0.415, 3.12 | 0.12, 0.719, 3.9 | 3.71, 8.57, 14.5 | 4.03, 9.54, 16.3 |
| Node's thread, % busy | 23 / 25.9 | 23 / 25.7 | 44.3 / 48.4 | 98.5 / 99.1 | 97.9 / 100 |
| Packets sent and received a second | 1,755 / 2,230 | 1,762 / 2,230 | 2,870 / 3,580 | 22,088 / 22,510 | 22,588 / 23,126 |
| Cores that a tunnel would spend on them | 0.105 / 0.134 | 0.106 / 0.134 | 0.172 / 0.215 | 1.33 / 1.35 | 1.36 / 1.39 |
| Blobs sent, MB a second | 24 / 24 | 24 / 24 | 0 / 0 | 29.8 / 32.7 | 29.6 / 33 |
| Disk, MB a second | 36.6 / 36.8 | 36.6 / 36.8 | 9.85 / 10.7 | 43.8 / 45.5 | 43.5 / 45.6 |
| Syncs a second | 390 / 426 | 392 / 429 | 674 / 764 | 4,164 / 4,236 | 4,190 / 4,292 |
| Peers talked to | 7 / 23 | 7 / 23 | 7 / 23 | 7 / 23 | 7 / 23 |
| Nodes expelled | 0 | 0 | 0 | 0 | 0 |

| Machines die, at random | declared | undeclared |
| --- | --- | --- |
| Machines killed | 50 | 50 |
| Seconds until all are known dead | 1.75 | 1.75 |
| Seconds of work lost | 0.0742 | 0.21 |
| Longest that an actor stood still, s | 3.41 | 2.82 |
| Actors that are not back by the end | 0 | 0 |
| Worst second from detection on, % of the old rate | 97.3 | 93.1 |
| Seconds until the last chain is back | 2.14 | 2.14 |
| Links recomputed | 4,596 | 4,357 |
| More than once | 0 | 0 |
| That nobody needed | 0 | 0 |
| Most moves of a task | 1 | 1 |
| Seconds until every shard has all its copies | 6.5 | 6.5 |
| Blobs received at the peak, MB a second | 132 / 696 | 137 / 746 |
| A put of 10 MB, p99 in ms: before; worst after detection | 80.4; 156 | 81.9; 142 |
| Survivors expelled | 0 | 0 |

## Nothing sees every task

![Costs of a node](nodes.svg)

| Full load, by nodes | 20 | 200 | 2,000 |
| --- | --- | --- | --- |
| Steps checked a second | 64,736 | 647,560 | 6,480,000 |
| Tasks checked a second | 15,000 | 149,996 | 1,500,000 |
| Node's thread, % busy | 31.2 / 32.8 | 31.1 / 33.8 | 31.1 / 34.1 |
| Messages a second | 1,359 / 1,625 | 1,366 / 1,798 | 1,366 / 1,824 |
| Messages, MB a second | 4.35 / 4.36 | 4.35 / 4.38 | 4.35 / 4.4 |
| Blobs sent, MB a second | 24 / 24 | 24 / 24 | 24 / 24 |
| Heap, MB | 12.6 / 13.2 | 12.8 / 13.3 | 14.2 / 17.1 |
| Peers talked to | 7 / 14 | 7 / 23 | 7 / 23 |
| Step overhead p99, ms | 0.479 | 0.479 | 0.479 |
| Task overhead p99, ms | 0.695 | 0.703 | 0.703 |
| Global schedulers | 4 | 26 | 250 |
| Tasks that they gave credit for, % | 0 | 0 | 0 |
| The most that one did, % | 0 | 0 | 0 |
| Busiest shard's submissions, in even shares | 1.01 | 1.01 | 1.02 |
| Nodes expelled | 0 | 0 | 0 |

| Undefended: one scheduler places every task | 20 | 200 | 2,000 |
| --- | --- | --- | --- |
| Steps checked a second | 64,859 | 646,370 | 6,472,100 |
| Tasks checked a second | 14,994 | 149,240 | 59 |
| Node's thread, % busy | 69.1 / 100 | 34.3 / 99.3 | 24.2 / 117 |
| Messages a second | 9,769 / 23,040 | 2,229 / 20,918 | 1,104 / 41,352 |
| Messages, MB a second | 8.82 / 9.02 | 8.65 / 9.24 | 4.14 / 4.22 |
| Blobs sent, MB a second | 0 / 0 | 0 / 0 | 0 / 0 |
| Heap, MB | - | - | - |
| Peers talked to | 19 / 19 | 74 / 199 | 6 / 1,999 |
| Step overhead p99, ms | 0.543 | 0.469 | 0.457 |
| Task overhead p99, ms | 20.7 | 114 | 1,229 |
| Global schedulers | 1 | 1 | 1 |
| Tasks that they gave credit for, % | 95 | 98.7 | 23.5 |
| The most that one did, % | 95 | 98.7 | 23.5 |
| Busiest shard's submissions, in even shares | 1.01 | 1.02 | 1.02 |
| Nodes expelled | 0 | 0 | 0 |

| Skewed, with tasks of 20 ms | 20 | 200 | 2,000 |
| --- | --- | --- | --- |
| Steps checked a second | 64,782 | 648,100 | 6,486,600 |
| Tasks checked a second | 14,996 | 149,768 | 1,498,700 |
| Node's thread, % busy | 31 / 66.9 | 29.1 / 71.5 | 29.9 / 73.6 |
| Messages a second | 1,896 / 4,988 | 1,682 / 5,836 | 1,778 / 6,544 |
| Messages, MB a second | 5.19 / 7.42 | 4.85 / 11 | 5.04 / 12.8 |
| Blobs sent, MB a second | 0 / 0 | 0 / 0 | 0 / 0 |
| Heap, MB | - | - | - |
| Peers talked to | 8 / 19 | 10 / 60 | 12 / 73 |
| Step overhead p99, ms | 0.471 | 0.467 | 0.465 |
| Task overhead p99, ms | 14.7 | 16.6 | 15.8 |
| Global schedulers | 4 | 26 | 250 |
| Tasks that they gave credit for, % | 28.6 | 27.5 | 27.5 |
| The most that one did, % | 7.94 | 2.58 | 0.451 |
| Busiest shard's submissions, in even shares | 1.76 | 1.76 | 1.77 |
| Nodes expelled | 0 | 0 | 0 |

| Nothing declared | 20 | 200 | 2,000 |
| --- | --- | --- | --- |
| Steps checked a second | 35,086 | 350,620 | 3,506,400 |
| Tasks checked a second | 14,994 | 150,010 | 1,500,040 |
| Node's thread, % busy | 99.6 / 99.7 | 99.6 / 99.8 | 99.6 / 99.9 |
| Messages a second | 21,270 / 21,438 | 21,238 / 21,742 | 21,242 / 21,686 |
| Messages, MB a second | 3.17 / 3.18 | 3.17 / 3.2 | 3.17 / 3.21 |
| Blobs sent, MB a second | 0 / 0 | 0 / 0 | 0 / 0 |
| Heap, MB | - | - | - |
| Peers talked to | 7 / 14 | 7 / 23 | 7 / 23 |
| Step overhead p99, ms | 6.21 | 6.21 | 6.21 |
| Task overhead p99, ms | 9.34 | 9.21 | 9.15 |
| Global schedulers | 4 | 26 | 250 |
| Tasks that they gave credit for, % | 0 | 0 | 0 |
| The most that one did, % | 0 | 0 | 0 |
| Busiest shard's submissions, in even shares | 1.01 | 1.01 | 1.02 |
| Nodes expelled | 0 | 0 | 0 |

| By tasks a second on each node | 0 | 750 | 3,000 |
| --- | --- | --- | --- |
| Tasks checked a second | 0 | 150,000 | 600,000 |
| Coordinator's messages a second, all nodes | 3,232 | 3,232 | 3,232 |

![Hot things](hot.svg)

| Membership, by nodes | 20 | 200 | 2,000 |
| --- | --- | --- | --- |
| Seconds for all to join | 0.44 | 0.48 | 2.3 |
| Idle: coordinator's messages a second | 16 / 32 | 16 / 32 | 16 / 32 |
| One join: its messages, all nodes | 228 | 988 | 8,130 |
| One join: its bytes, all nodes | 28,488 | 281,610 | 7,118,900 |
| One join: its messages, busiest node | 54 | 82 | 52 |
| One death: its messages, all nodes | 237 | 1,331 | 8,090 |
| One death: its bytes, all nodes | 50,446 | 434,420 | 8,912,900 |
| One death: its messages, busiest node | 104 | 110 | 77 |

| Undefended: the leader tells everyone | 20 | 200 | 2,000 |
| --- | --- | --- | --- |
| Seconds for all to join | 0.44 | 0.52 | 4.22 |
| Idle: coordinator's messages a second | 16 / 32 | 16 / 32 | 16 / 32 |
| One join: its messages, all nodes | 216 | 982 | 8,240 |
| One join: its bytes, all nodes | 28,122 | 266,690 | 7,137,900 |
| One join: its messages, busiest node | 72 | 457 | 4,034 |
| One death: its messages, all nodes | 309 | 1,319 | 8,180 |
| One death: its bytes, all nodes | 54,038 | 416,770 | 8,961,900 |
| One death: its messages, busiest node | 164 | 668 | 4,053 |

| Hot things, by nodes | 20 | 200 | 2,000 |
| --- | --- | --- | --- |
| 10 MB of weights: most sends by a node | 2 | 2 | 2 |
| 1 MB of code: most sends by a node | 4 | 5 | 6 |
| Weights, by ID: seconds until all have it | 0.08 | 0.16 | 0.62 |
| Weights, by ID: messages | 35 / 127 | 35 / 1,024 | 50 / 17,807 |
| Code, from one driver: seconds until all have it | 0.04 | 0.1 | 0.78 |
| Code, from one driver: messages | 24 / 98 | 36 / 1,024 | 67 / 18,139 |
| A name: seconds until all have it | 0.02 | 0.04 | 0.04 |
| A name: messages | 26 / 58 | 26 / 77 | 26 / 75 |
| A ref, by ID: seconds until all have it | 0.02 | 0.04 | 0.18 |
| A ref, by ID: messages | 14 / 57 | 14 / 422 | 18 / 6,024 |
| A ref, handed down by tasks: seconds until all have it | 0.06 | 0.08 | 0.1 |
| A ref, handed down by tasks: messages | 41 / 86 | 44 / 114 | 40 / 102 |

| Undefended: everyone asks the source | 20 | 200 | 2,000 |
| --- | --- | --- | --- |
| 10 MB of weights: most sends by a node | 15 | 195 | 1,995 |
| 1 MB of code: most sends by a node | 15 | 195 | 2,006 |
| Weights, by ID: seconds until all have it | 0.14 | 1.6 | 16.2 |
| Weights, by ID: messages | 35 / 128 | 69 / 1,860 | 349 / 39,602 |
| Code, from one driver: seconds until all have it | 0.06 | 0.24 | 1.94 |
| Code, from one driver: messages | 27 / 118 | 61 / 1,579 | 103 / 23,110 |
| A name: seconds until all have it | 0.02 | 0.04 | 0.04 |
| A name: messages | 26 / 58 | 26 / 75 | 26 / 76 |
| A ref, by ID: seconds until all have it | 0.02 | 0.04 | 0.18 |
| A ref, by ID: messages | 14 / 56 | 14 / 422 | 19 / 6,024 |
| A ref, handed down by tasks: seconds until all have it | 0.06 | 0.08 | 0.1 |
| A ref, handed down by tasks: messages | 41 / 84 | 43 / 115 | 43 / 120 |

| One driver starts every actor, by nodes | 20 | 200 | 2,000 |
| --- | --- | --- | --- |
| Actors | 400 | 4,000 | 40,000 |
| Seconds until all have answered | 0.26 | 1.18 | 14.2 |
| Actors on a node | 17 / 33 | 18 / 35 | 20 / 20 |

## Machines die together

![The disaster](disaster.svg)

| By choice of victims | random | rack | roles |
| --- | --- | --- | --- |
| Machines killed | 50 | 50 | 50 |
| Seconds until all are known dead | 1.5 | 1.5 | 2 |
| Seconds of work lost | 0.0724 | 0.0671 | 0.078 |
| Longest that an actor stood still, s | 4.06 | 4.24 | 4.35 |
| Actors that are not back by the end | 0 | 0 | 0 |
| Worst second from detection on, % of the old rate | 97.4 | 97.4 | 97.4 |
| Seconds until the last chain is back | 2.23 | 2.27 | 2.49 |
| Links recomputed | 4,218 | 4,527 | 4,131 |
| More than once | 0 | 0 | 0 |
| That nobody needed | 0 | 0 | 0 |
| Most moves of a task | 2 | 2 | 2 |
| Seconds until every shard has all its copies | 6.5 | 6.5 | 6.75 |
| Blobs received at the peak, MB a second | 132 / 664 | 132 / 660 | 124 / 705 |
| A put of 10 MB, p99 in ms: before; worst after detection | 81.4; 143 | 81.9; 146 | 81.4; 152 |
| Survivors expelled | 0 | 0 | 0 |

| Undefended: lineage is not cut, and nothing is rationed | random |
| --- | --- |
| Machines killed | 50 |
| Seconds until all are known dead | 1.75 |
| Seconds of work lost | 0.0726 |
| Longest that an actor stood still, s | 4.55 |
| Actors that are not back by the end | 0 |
| Worst second from detection on, % of the old rate | 97.4 |
| Seconds until the last chain is back | 0 of 200 by the end |
| Links recomputed | 0 |
| More than once | 0 |
| That nobody needed | 0 |
| Most moves of a task | 2 |
| Seconds until every shard has all its copies | 5.75 |
| Blobs received at the peak, MB a second | 128 / 1,576 |
| A put of 10 MB, p99 in ms: before; worst after detection | 81.9; 2,056 |
| Survivors expelled | 0 |

| One idle machine of 40, by depth of chain | 50 | 500 | 5,000 |
| --- | --- | --- | --- |
| Seconds until the last chain is back | 1.62 | 1.63 | 1.54 |
| Links recomputed | 3 | 30 | 18 |
| More than once | 0 | 0 | 0 |
| That nobody needed | 0 | 0 | 0 |

| Undefended, by depth of chain | 50 | 500 | 5,000 |
| --- | --- | --- | --- |
| Seconds until the last chain is back | 1.99 | 5.46 | 41.6 |
| Links recomputed | 50 | 500 | 5,000 |
| More than once | 0 | 0 | 0 |
| That nobody needed | 0 | 0 | 0 |

## Old actors

![Old actors](old-actors.svg)

| By calls behind it | 10,000 | 100,000 | 1,000,000 | 10,000,000 |
| --- | --- | --- | --- | --- |
| Seconds until it answers | 1.74 | 1.68 | 2.06 | 1.49 |
| Calls replayed | 10,000 | 0 | 20,000 | 0 |

| Undefended: no checkpoints | 10,000 | 100,000 | 1,000,000 | 10,000,000 |
| --- | --- | --- | --- | --- |
| Seconds until it answers | 1.76 | 4.7 | 34.2 | 343 |
| Calls replayed | 10,001 | 100,000 | 1,000,000 | 10,000,000 |

| A hundred on one machine, by microseconds a call | 10 | 6,000 |
| --- | --- | --- |
| Seconds until it answers | 7.08 | 3.9 |
| Calls replayed | 240,700 | 16,829 |
