# F51: a task that had used Redis failed in its replay

**How it showed.** Redis's client polls its socket before each command. One replay counted everything again, and the next raised `ConnectionError`. With no failure, `sendall` and `recv_into` refused arrays of dates, and of no rows.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A replayed conversation ([F12](F12-other-clients.md)) raised `BlockingIOError` with no `errno`. Its patience with a client that waits for an answer too early ran from the last answer, so one poll after a pause of 5 s ended it.
And `memoryview` takes less than a socket does.

**Fix.** The error is the kernel's. Patience counts the polls. What `memoryview` refuses is copied.

**Test.** `tests/bugs/network/client_polls_its_socket.py`.
