# F30: a request by aiohttp was sent again if only its status was read

**How it showed.** A task posted 24 results and looked at each status. After two deaths the server had 29.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A response was logged only if all of its body had come by the time that it was released, and that is a race.

**Fix.** One that its user has left is logged as far as it had come. A replay is given that much, on a connection that stays open (`_worker/inputs/http_clients.py`).

**Test.** `test_a_request_by_aiohttp_is_sent_once_though_its_body_is_left_unread`.

**Cost.** None.
