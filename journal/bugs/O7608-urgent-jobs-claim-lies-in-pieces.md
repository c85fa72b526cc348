# O7608: an urgent job's claim lies in pieces

**Found by** reading [how claims are counted](../sharing.md). An urgent job is admitted, since enough is free in all. Its actor fits on no machine, so it waits for as long as a less urgent job runs.

**Cause.** A claim is a sum, and only a job that is still queued had others parked.

**Fix.** The look for deadlocks also takes a request that lies within its job's claim, and that would fit but for less urgent jobs with claims. As few of those as will do yield, within about 10 s. To pack a claim beforehand is not possible, since it does not say what actors will come.

**Test.** `tests/bugs/jobs/urgent_jobs_claim_lies_in_pieces.py`.
