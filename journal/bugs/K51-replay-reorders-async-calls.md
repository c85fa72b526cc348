# K51: an async actor's replay ran its calls out of order

**How it showed.** An async actor asked a server by ZeroMQ, or by datagrams, and was given the same answers in its replay. Yet it replied with an empty list after three acknowledged appends.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** Those sockets were not recorded ([K13](K13-async-actor-on-a-socket.md)), so the loop went another way. It then took in every call as soon as it could, though each had been made after the reply to the last.

**Fix.** Mail says which calls have ended since the last. A replay that has left its script still begins and cancels calls in their first order, each after those that had ended before it, on any of the actor's loops
(`_worker/overlap/precedence.py`). A new call waits for those that had been answered. A first fix recorded only how many calls were running, so one that ended sooner let two others run side by side.

| What else went wrong | Fix |
|---|---|
| A call that was slower in the replay missed an event that another set only for a moment. It never ended, and held the next call back for 30 s | Once a loop has watched a file, mail also says which calls have begun to wait for an event or a condition, and a replay waits for that |
| Whether such a replay went on or ended the actor depended on which difference it met first. So a second death ended it, and often the first | Any difference in a loop's rounds is let pass once it has watched a file. Replies and calls are still compared, and input that never comes still ends the actor |
| The mail at which a replay had left its script stayed in the record, though it had not been delivered | Mail is taken off the script only when all of it has come |

**Test.** `tests/bugs/concurrency/async_replays_go_other_ways.py`.

**Cost.** A call's ID is in the record twice. A replay that has left its script sleeps as long as the first run did.

**Limit.** Nothing can tell whether a call that has gone another way will ever end. It is waited for 30 s, and twice as long as it first took.
