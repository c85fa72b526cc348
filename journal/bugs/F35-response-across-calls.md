# F35: a response by httpx that was streamed across calls was asked for again

**How it showed.** An actor opened a stream in one call and read it in the next. Its replay posted again, had another answer, and was dead for good.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [F12](F12-other-clients.md) logged a response once it had been read, with the call that asked. If that call had ended by then, nothing was logged.

**Fix.** The head is logged with the call that asks, and each piece with the call that reads it (`_worker/inputs/http_clients.py`).

The rest of a stream that was open at the death has died with its connection, so the request must be sent again. If replies or calls may rest on what was read, the replay is given that,
and goes on only if the new answer begins the same. Otherwise it raises `httpx.ReadError`, as a broken connection does. If nothing rests on it, the replay reads the new answer from its beginning.

**Tests.** `tests/bugs/network/actor_reads_a_response_over_two_calls.py`, and `test_a_stream_by_httpx_goes_on_from_the_piece_that_the_last_call_read`.

**Cost.** No more saves than before. The first 64 MB of a longer body are now kept too.
