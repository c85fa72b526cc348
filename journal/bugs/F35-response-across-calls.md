# F35: a response by httpx that is streamed across calls is asked for again

## Still open

[F12](F12-other-clients.md) logs a response once it has been read, with the call that asked. If that call has ended by then, nothing is logged. The replay sends the request again, and the actor is ended
if the answer differs. The test is `tests/bugs/files/actor_reads_a_response_over_two_calls.py`. A task that dies in the middle of such a stream sends its request again too.

What is left to try is to log each piece with the call that reads it, as is done for `http.client`.
