# X6: a stranger made a healthy node fail its liveness probe

Each request took a thread and a session on the node's loop, and under a flood real probes were pushed out or dropped.

**Found by** the audit of `d39d859`.

The kernel now holds a connection until its first bytes, and the accepting thread answers `/healthz` and `/readyz` itself. All
probes within 50 ms share one answer of the node's.

Test: `tests/bugs/security/http_flood_fails_liveness_probe.py`.

Cost: `/metrics` may be 50 ms old.

That thread still started another for every other request, so a flood of those outran it. And 64 idle connections pushed out a dashboard's request
that was waiting for its answer. It now answers `/metrics` and small files itself too, and starts a thread only for a request with the token, which nothing
pushes out. The rest go to two bounded queues, one for whole requests and one for unfinished ones.

Test: `strangers_cannot_push_out_a_slow_request_that_is_trusted` in `crates/watch/src/http.rs`.

What is left is what a stranger can do to any server: fill the kernel's queue, or crowd out the page's one large file by asking for it. Only a firewall
tells that from a probe. Below, a node is beside the least that a server can be, a loop of `accept`, `read`, `send` and `close` in C. Each flood was a process in C that
connects and asks without pause, on 32 busy cores. The figures are the probes, of 200, that had no answer within a second.

| Floods | Asking for | A node | The loop in C |
|---|---|---|---|
| 4 | `/healthz`, or the large file | 0 | 0 |
| 8 | `/healthz` | 1 | 4 |
| 8 | The large file | 11 | 14 |
| 12 | `/healthz` | 7 | 190 |
| 12 | The large file | 23 | 67 |
