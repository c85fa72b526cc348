# F18: httpx read a body of unknown length whole before it sent it

**How it showed.** A task that posted 200 MB from a generator held about 800 MB.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** [F12](F12-other-clients.md) knows a request by its body, and took one without `Content-Length` to be short.

**Fix.** It is read ahead as far as 64 MB, and known by those. The rest is sent as it comes, and its checksum is logged with the response. A replay draws as much, and reports a rest that differs.
An async actor's request is sent by another loop, so its own runs the generator, and hands each piece over. A first fix left the async client out, and logged no long request.

**Tests.** `test_httpx_begins_to_send_a_long_body_before_it_has_ended`, `test_a_long_body_is_sent_by_httpx_once` and `async_upload_is_read_whole.py`.

**Cost.** A checksum of the whole body.
