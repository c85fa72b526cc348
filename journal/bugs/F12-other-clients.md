# F12: requests by httpx, aiohttp and bare sockets were sent again

**How it showed.** A task posted 60 losses by httpx, and the server had 79. So with aiohttp, and with a robot that was sent lines over TCP.

**Found by** [the fifth audit of ordinary programs](../audits.md#ordinary-programs).

**Cause.** Only `http.client` was recorded.

**Fix.** A response is logged once it has been read, at httpx's transport and at aiohttp's connector (`_worker/inputs/http_clients.py`).
An async actor's replay must wake its loop just as the first run did. So there httpx works on a loop of its own, in another thread, and wakes the actor's once for a response.
An aiohttp session cannot leave its loop, but its connections can: [K13](K13-async-actor-on-a-socket.md).

**Tests.** `test_requests_by_httpx_and_aiohttp_are_sent_once` and `test_an_async_actor_posts_by_httpx_once`.

**Cost.** Up to two saves for a request. httpx reads a body of up to 64 MB into memory before it sends it. Its async client reads all of a body that comes from a generator, however long.

## Bare sockets

A conversation is logged whole when its socket is closed (`_worker/inputs/conversations.py`). So a replay knows at `connect` whether it has all of it. It is given each answer only if it has said the same so far.
Otherwise it connects after all. Nothing is logged if the other end may be the process itself or its child, which has died with it. The test is `test_a_conversation_that_was_closed_is_not_sent_again`.
The cost is up to two saves for a connection, and up to 64 MB of memory until it is closed.

What `select`, `poll` or a selector found is logged with the conversation (`_worker/inputs/waits.py`). A first fix guessed that from how long each answer had taken. So a replay found nothing
if the first run had been slow to read, and sent all again after five idle seconds. Sockets that have been waited for together are logged together, or not at all.

An `ssl.SSLSocket` is followed above its encryption (`_worker/inputs/tls.py`), and a replay leaves out the handshake. So its answers are in the log as plain text, as those of HTTPS are.
`HTTPHandler` and `SocketHandler` send a record's PID, thread and age, which are now recorded as those of a formatted line were.

The tests are `tests/bugs/network/selected_socket_is_sent_again.py` and `awaited_socket_is_sent_again.py`. CPython's own tests of `ssl`, `select`, `poll`, `selectors`, `logging` and six clients were also run in a task, with every
connection followed. Two of some 1,000 newly failed: one calls the type of a `poll` object, and the other has `fileno()` change the list that `select` is reading. A followed TLS connection now costs what a plain one does. That was not measured.

## Datagrams

A task that sent its metrics so sent them all again. Each is now logged, and a replay holds it back (`_worker/inputs/datagrams.py`). If the task or actor then listens for any, those are sent after all,
since it may be waiting for their answers. The test is `test_a_datagram_is_sent_again_only_by_a_replay_that_waits_for_an_answer`. No save is waited for, so the last few before a machine's death
may come twice, as any datagram may.

## What was open, or could not be followed

What was sent on a socket that was open at the death is sent again: `tests/bugs/network/robot_on_a_socket_moves_twice.py`. No engine can know better. Take two servers that answer `done` to each line. One moves a robot.
The other sets up a simulation that ends with its connection. The bytes are the same, and before the next line the first must be sent none of the old ones, and the second all of them.

So are the datagrams of code that also receives them, for the same reason. So is a request whose body has something that is not recorded, since it cannot be told from another request.

And so is a closed conversation that a replay cannot follow: one whose `fileno()` your code has asked for, that a second thread has used, or that was waited for beside a pipe or another socket that is not followed.
With TLS, so is one that does not block, as asyncio's does not, or that uses `pending`, `unwrap` or its session. To follow those has not been tried.

**An open connection** is now [what was under way](../unknown-outcomes.md): the driver is told, and with no retries nothing is sent. `robot_on_a_socket_moves_twice.py` asks for that.

**One that cannot be followed** is now saved for as it is closed: by a savepoint, or by a cut if other threads run (`socket_of_two_threads_is_closed_just_before.py`). A task's first took 0.5 s on a busy machine.
A task whose request has an unrecorded time in its body goes on from [its reserve](../reserve-cuts.md). That leaves the datagrams, and such a request of a plain actor's call.

**A socket that listens for datagrams** is now treated as a connection is. The process is saved as it is closed. One that was open was under way, by the same two servers as above, which know their client by its port.
A socket that only sends is held back even beside one that asks. Questions to port 53 are simply asked again. To log the answers too was weighed: a replay would then wait for ever on a subscription that its new port had never made.

**A request that may show noise** now takes a cut along with its saves. A replay that comes to another body turns to that. If nothing was noticed, or no cut could be had, it is sent again as one that was under way, with the warning or the error.

The tests are in `tests/recovery/test_messages.py`.

## Addresses, and a turn that came too late

A body that held the `repr` of a lock, a generator or a future was sent again, since only the plainest `repr`s are recorded.

| Option | Why not |
|---|---|
| Search the body for addresses, as replies are | It may be compressed, as crash reports are |
| Take every such text for nondeterminism | Most go to a log, and each would cost a checkpoint |
| A cut with every request | A task's first takes up to a second |
| **Note that an address has been spelt, and count that only for requests** | Chosen (`nondeterminism/spelling.rs`) |

The interpreter spells one by `sprintf("%p")`, and libraries by `id` in a `__repr__` or from Cython. One ordinary use each of requests, httpx, urllib, logging, PyTorch, pandas and Gymnasium spelt none.

A storm of kills then showed that a cut did not always help. `http.client` asked for its reserve while recording was paused, so the question was never put. And the other clients did not wait for the answer if they had nothing to save,
so the request raced with the end of its worker. Both are mended.

**With no cut,** a replay that comes to another request than the log has, and has met nondeterminism, now fails before it sends that.

**Still open** with a GPU. Such work has no cuts, and by default goes on after any divergence, with a warning. We did not make it fail: that would end a training run for the sake of one repeated metric.

`network/gpu_tasks_request_differs.py` shows what is still open.

## With a GPU

A task or a call in progress now [raises](../raising-on-divergence.md) ahead of the second version. The right result would take a snapshot, which a GPU cannot have.
