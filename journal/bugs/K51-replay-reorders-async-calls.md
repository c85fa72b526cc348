# K51: an async actor's replay ran its calls out of order

**How it showed.** An async actor asked a server by ZeroMQ, or by datagrams, and was given the same answers in its replay. Yet it replied with an empty list after three acknowledged appends.

**Cause.** Those sockets are not recorded ([K13](K13-async-actor-on-a-socket.md)), so the loop went another way. It then took in every call as soon as it could, though each had been made after the reply to the last.

**Fix.** Mail says how many calls were running. A replay holds a call back while more are, and a new call until those that had been answered have ended (`_worker/overlap/mail.py`).
One that has gone another way may never end, so it is waited for only 30 s.

**Test.** `tests/bugs/checkpoints/async_replay_reorders_answered_calls.py`.

**Cost.** A number in each entry of mail.
