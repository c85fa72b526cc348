# K50: an async actor's transport lost data with no failure

**How it showed.** The same code ran in plain Python and in an async actor. `write` and then `abort` sent nothing. So did a wait for `get_write_buffer_size()` to reach 0, with 20 MB. A protocol that drops
what finds no room sent 1,000 bytes of 5,000, and a `BufferedProtocol` that pauses received as few. A paused reader lost what had come before a reset. A protocol was made for a connection that was refused.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** The transports of [K13](K13-async-actor-on-a-socket.md) guessed at the real buffer by counting what had been written. An abort overtook writes that had no reason to wait. All that had come was given in one go.

**Fix.** A wire carries out a command at once, unless an earlier one is waiting. When the count passes the limit, or the code asks, the real buffer is measured, and that is recorded as the loop's time is.
A buffer is filled once for each look at whether reading is paused. A reset waits for a paused reader, unless that writes.

**Test.** `tests/bugs/network/async_actors_transport_loses_data.py`.

**Cost.** The loop waits for a hop to the other thread and back for each 64 kB that it writes. It had a pause and a round of the loop there before.

## Later

The real socket is closed as soon as the other thread sees a reset, before the actor's loop has heard of it. So `setsockopt` raised `EBADF`, where plain Python's succeeds. The socket that a transport gives out now
lets that error pass until its protocol has been told (`async_actor_sets_an_option_after_a_reset.py`).

An async actor got no image while it held a connection open, unless that was an idle HTTP one, so its log grew for as long as it did. Once a conversation has lasted for 16 MB of the record, an image now leaves the sockets out.
The living actor's connections go on. One that comes back in that image cannot send their beginnings again, so they raise `ConnectionResetError`, as they do when the answers differ (`async_actor_holds_a_connection_for_ever.py`).
