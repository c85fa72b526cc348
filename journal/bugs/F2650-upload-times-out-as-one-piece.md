# F2650: an upload by httpx timed out, since its pieces were sent as one

**Found by** CI, on a slow machine, in `test_a_long_body_is_sent_by_httpx_once`.

**How it showed.** With no fault, a body of 70 pieces was cut off at 50 MB, and the async client raised.

**Cause.** A request is known by its first 64 MB, which are read ahead. They were then joined. The async client has five seconds for each piece, so any link below 13 MB/s failed.

**Fix.** The pieces are sent as they came, also those of a body that ends sooner.

**Test.** `test_httpx_has_its_time_limit_for_each_piece_of_a_body`.
