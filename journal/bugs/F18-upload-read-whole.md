# F18: httpx read a body of unknown length whole before it sent it

**How it showed.** A task that posted 200 MB from a generator held about 800 MB.

**Cause.** [F12](F12-other-clients.md) knows a request by its body, and took one without `Content-Length` to be short.

**Fix.** It is read ahead as far as 64 MB. A longer one is sent as it comes, and is not logged, like any other of that length.

**Test.** `test_httpx_begins_to_send_a_long_body_before_it_has_ended`.

**Cost.** None.

**Still open.** The async client reads all of it. An async actor's request is sent by another loop, which cannot run the user's generator.
`tests/bugs/files/async_upload_is_read_whole.py` shows it.
