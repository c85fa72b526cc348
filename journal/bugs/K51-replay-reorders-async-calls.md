# K51: an async actor's replay ran its calls out of order

**How it showed.** An async actor asked a server by ZeroMQ, or by datagrams, and was given the same answers in its replay. Yet it replied with an empty list after three acknowledged appends.

**Cause.** Those sockets are not recorded ([K13](K13-async-actor-on-a-socket.md)), so the loop went another way. It then took in every call as soon as it could, though each had been made after the reply to the last.

**Fix.** Mail says how many calls were running. A replay holds a call back while more are, and a new call until those that had been answered have ended (`_worker/overlap/mail.py`).
One that has gone another way may never end, so it is waited for only 30 s.

**Test.** `tests/bugs/checkpoints/async_replay_reorders_answered_calls.py`.

**Cost.** A number in each entry of mail.

## Still open

All of this needs a replay that has gone another way. With no failure, and in exact replays, calls that wait for one another by events, queues, long polls and `max_concurrency` kept their order and never stalled.

A count does not say *which* calls were running. If a long call ends sooner in the replay, two that had come one after another beside it run side by side, and nobody is told. One that was cancelled is cancelled at once:
`tests/bugs/checkpoints/async_replay_reorders_beside_a_cancelled_call.py`. Left to try: record which calls had ended, and wait for those.

An answered call that misses its wake-up in the replay holds the next call back for the whole 30 s.

If the worker dies again before a checkpoint, the second replay may end the actor ([K13](K13-async-actor-on-a-socket.md)). Without this fix the same actors lived, with their calls out of order.
