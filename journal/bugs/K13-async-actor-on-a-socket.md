# K13: an async actor that read a socket died in its replay

**How it showed.** An async actor asked a server by an asyncio stream, or by aiohttp. Its replay asked again, and was ended because the answers, or their order, differed.

**Found by** [a trial of new actors](K11-actors-on-real-libraries.md), written apart from the fixes.

**Cause.** Its loop recorded which sockets were ready, and not what they brought. No checkpoint can go with a reply, since other calls are in the middle of their own conversations.

**Fix.** The loop gives out transports of its own (`_worker/overlap/transports.py`). The real connection, with its TLS, is on a loop in another thread (`wires.py`). All that it brings is mail, and is recorded
with the turns, so a replay needs no server. A *conversation* is a connection, or one of aiohttp's requests on it. One that had ended is never sent again. One that was open is sent again on a new connection, whose
first answers are dropped if they are the old ones. An idle HTTP connection is hung up for an image, and opened again by its next request.

**Tests.** `async_actor_talks_on_a_socket.py`, `async_actor_posts_by_aiohttp_twice.py`, `test_an_async_actor_keeps_its_aiohttp_session_and_posts_once` and
`test_an_async_actors_open_stream_goes_on_only_if_it_is_given_the_same_answers`.

**Cost.** Two hops between threads for each answer, and up to two saves for a conversation that is not a `GET`. What is received stays in the record until a checkpoint, up to 64 MB. With 256 MB, large downloads took each node from 30 MB of memory to 640.

## Datagrams

Each send and each receipt on the loop's thread is now recorded (`_worker/overlap/datagrams.py`), whether by an endpoint, by `loop.sock_recv` or bare. A replay sends none, and its sockets are ready whenever they first were.
One that is still waiting when the replay ends sends again as many of its last datagrams as had no answer. A send waits for no save, so one of an unanswered call may be made twice, as any datagram may come twice.
The test is `async_actor_asks_by_datagrams.py`.

## Servers

What clients send is still not recorded. Instead [cuts](../cuts.md#sockets) hold the connections that Python has accepted, and their listeners (`_worker/snapshots/servers.py`). Each send on such a connection waits for a cut to be saved,
and each receipt asks for one. After a failure the listener is bound again, and open connections are reset. Other sockets still decline cuts: native code's sends are not seen, and a recorded connection is better replayed.
The tests are `async_actor_serves.py` and `server_is_killed_as_it_answers.py`.

The second at first lost two to four answers in 12 kills. A flush that went with a cut was confirmed ahead of that cut's record. With that mended, three runs of 24 kills lost none.

**Cost.** A cut and a save for each send, so one client on a private node had 143 to 207 answers a second, on a machine with a load of 115. Another run, a minute before, had 6 to 63, for no reason that was found.

## What is not recorded

An actor whose replay differs for any of what follows now goes on from [a cut in reserve](../reserve-cuts.md) (`tests/recovery/test_reserve.py`).

An open conversation whose answers differ the second time raises `ConnectionResetError`, though the actor lives. [F12](F12-other-clients.md) says why no engine can resume one.

These are not recorded, so a replay talks again, and is ended if a reply differs or the input never comes ([K51](K51-replay-reorders-async-calls.md)): a server in the actor that is native, has wrapped its sockets in `ssl` or can have no cut, a connection to the actor's own child, `loop.sock_recv` on a stream, a thread's blocking socket, and what is
received beyond 64 MB between two checkpoints. The actor is warned. TLS that a library does by itself above the transport, as anyio's, has other keys in a replay.

`tests/bugs/concurrency/async_actor_talks_to_its_child.py` shows it for a child.

A trial had the other thread accept a server's connections, and gave them the same transports. That program was then right. But each answer to a client must wait for its request to be saved, so one client's rate fell from 10,100
a second to 290. And an actor that asks its own server, which comes back today, died in its replay: one end of that connection was recorded, and the other was not. No image holds a listening socket either, so all that it served would stay in its log.

Another trial recorded a stream's sends and receipts as those of datagrams are. An actor that used `loop.sock_recv` then lived, but went on with its conversation on a new connection, and was given a wrong answer with no warning.
Nothing has been tried for its own child, or for a thread's socket.

An open conversation that is sent again is now [reported](../unknown-outcomes.md), and its reset is among what is not promised.

## Native servers

The net now knows the sockets on which a process serves: by the port of a listener that has accepted, by a local socket's name, and by a datagram socket's `bind` (`interpose/src/x86_64/servers.rs`). A send or a close on one waits for a cut, from any thread,
and a receipt asks for one. Such a job is never replayed first, since that would drop what it was sent. A `torch.distributed` group is excused, since half of its connections are accepted ones, and its members are replayed together.
The test is `native_server_is_killed_as_it_answers.py`, with gRPC and with datagrams from C. A job that can have no cut at all is [R540](R540-no-cut-can-be-had.md).
