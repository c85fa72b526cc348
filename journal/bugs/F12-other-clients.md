# F12: requests by httpx, aiohttp and bare sockets were sent again

**How it showed.** A task posted 60 losses by httpx, and the server had 79. So with aiohttp, and with a robot that was sent lines over TCP.

**Cause.** Only `http.client` was recorded.

**Fix.** A response is logged once it has been read, at httpx's transport and at aiohttp's connector (`_worker/inputs/http_clients.py`).
An async actor's replay must wake its loop just as the first run did. So there httpx works on a loop of its own, in another thread, and wakes the actor's once for a response.
An aiohttp session cannot leave its loop, but its connections can: [K13](K13-async-actor-on-a-socket.md).

**Tests.** `test_requests_by_httpx_and_aiohttp_are_sent_once` and `test_an_async_actor_posts_by_httpx_once`.

**Cost.** Up to two saves for a request. httpx reads a body of up to 64 MB into memory before it sends it. Its async client reads all of a body that comes from a generator, however long.

**Still open.** What is sent on a bare socket is sent again: `tests/bugs/files/robot_on_a_socket_moves_twice.py`. The connection has died, and its bytes do not say which of them set
the session up, and must be sent again, and which gave orders, and must not. A conversation that had ended could be given from the log, but not one that is encrypted, since
native code draws its keys. And that cannot be known before some of the old answers have been used.
