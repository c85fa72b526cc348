# K50: an async actor's transport lost data with no failure

**How it showed.** The same code ran in plain Python and in an async actor. `write` and then `abort` sent nothing. So did a wait for `get_write_buffer_size()` to reach 0, with 20 MB. A protocol that drops
what finds no room sent 1,000 bytes of 5,000, and a `BufferedProtocol` that pauses received as few. A paused reader lost what had come before a reset. A protocol was made for a connection that was refused.

**Cause.** The transports of [K13](K13-async-actor-on-a-socket.md) guessed at the real buffer by counting what had been written. An abort overtook writes that had no reason to wait. All that had come was given in one go.

**Fix.** A wire carries out a command at once, unless an earlier one is waiting. When the count passes the limit, or the code asks, the real buffer is measured, and that is recorded as the loop's time is.
A buffer is filled once for each look at whether reading is paused. A reset waits for a paused reader, unless that writes.

**Test.** `tests/bugs/checkpoints/async_actors_transport_loses_data.py`.

**Cost.** The loop waits for a hop to the other thread and back for each 64 kB that it writes. It had a pause and a round of the loop there before.

## Still open

The real socket is closed as soon as the other thread sees a reset, before the actor's loop has heard of it. So `setsockopt` then raises `EBADF`, where plain Python's succeeds:
`tests/bugs/checkpoints/async_actor_sets_an_option_after_a_reset.py`.

An async actor gets no image while it holds a connection open, unless that is an idle HTTP one. So its log grows for as long as it does.
