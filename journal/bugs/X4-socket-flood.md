# X4: a local user with no key froze a node through its Unix socket

The node's loop accepted until nobody was waiting, which under a flood never came. It was then made to accept 64 in a turn, but one stranger's process
still cut a driver's calls to a fifth. Now a thread of its own accepts, and hands the loop only the user's own connections.

**Found by** the audit of `d39d859`.

A socket file in a private folder would have the kernel turn strangers away. It was not used, since the abstract name is also what
keeps a client from taking a node in another network namespace for its own.

Test: `tests/bugs/security/unix_socket_flood_freezes_node.py`.

A flood now costs no more than as many processes that only compute. These are one driver's calls a second, one after another, on 32 cores that were
overloaded by other work, so they are rough. The flood was a loop of `connect` and `close` in C.

| Another user runs | Before | Now |
|---|---|---|
| Nothing | 666 | 835 |
| Four busy loops | 323 | 632 |
| One flood | 131 | 720 |
| Four floods | 95 | 846 |
| Eight floods | 101 | 670 |

A new actor took 19 ms to answer under eight floods, and 11 ms under none.
