# X4: a local user with no key froze a node through its Unix socket

The node accepted until nobody was waiting, which under a flood never came. Now it accepts 64 in a turn of its loop.

A socket file in a private folder would have the kernel turn strangers away. It was not used, since the abstract name is also what
keeps a client from taking a node in another network namespace for its own.

Test: `tests/bugs/security/unix_socket_flood_freezes_node.py`. Under its flood 392 tasks ended in 10 s, where none did before. So
a stranger can still slow a node, and the start of its workers.

## Still open

That slowing. It is no more than another user can do by keeping the cores busy, and no program can tell the two apart.
