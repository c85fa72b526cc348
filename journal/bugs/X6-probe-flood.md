# X6: a stranger made a healthy node fail its liveness probe

Each request took a thread and a session on the node's loop, and under a flood real probes were pushed out or dropped.

The kernel now holds a connection until its first bytes, and the accepting thread answers `/healthz` and `/readyz` itself. All
probes within 50 ms share one answer of the node's.

Test: `tests/bugs/security/http_flood_fails_liveness_probe.py`.

Cost: `/metrics` may be 50 ms old.

## Still open

A flood that is faster than one thread can accept still fills the queue, and one can crowd out `/metrics` and the dashboard. A probe
has no key, so nothing tells it from the flood: only a firewall can. No program shows it, since that depends on the machine's speed.
