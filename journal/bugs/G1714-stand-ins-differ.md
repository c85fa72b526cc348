# G1714: five stand-ins differed from their originals

**Found by** the testers of the clients and of outside material, as leads.

- A `Parallel` inside the block of another ended the outer one's executor, since joblib gives both one backend. The inner one now gets a copy.

- A chunk of `imap` that failed whole gave one error for all its calls, so later results were out of step. It gives one for each.

- In an actor, `join` returned before `threading.excepthook` had run. The hook now runs within the thread's turn.

- In an actor's forked child, its threads were still alive. The child now asks Python.

- `asyncio.wait` and `as_completed` raised `RuntimeError` for a single future. They leave that to Python, which raises `TypeError`.

**Tests.** `tests/test_pools.py`, `tests/test_standard_library.py`.
