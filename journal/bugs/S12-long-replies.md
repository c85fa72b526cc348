# S12: a call with 18,000 small arguments killed every worker that got it

**How it showed.** `WorkerCrashedError`, since "a frame of 540614941 bytes is over the limit".

**Found by** the audit of `d39d859`.

**Cause.** An order carried all of its inline arguments in one frame.

**Fix.** The inline values of a reply that has over 1 MB of them go ahead of it in parts of 256 kB, as fast as the client reads them.
The same goes for a `get`. The node therefore never encodes them all in one turn either.

**Tests.** `storage/many_small_arguments_crash_workers.py`.

**Cost.** Not measured. There is a new frame, `NodeFrame::Payloads`.
