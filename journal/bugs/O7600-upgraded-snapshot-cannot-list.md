# O7600: after an upgrade, a restored process cannot list actors or jobs

**Found by** a tester. An actor or a script with a snapshot of 0.3.0 uses `ray.util.state` or `JobSubmissionClient` after an upgrade. Each call raised `ConnectionError`, for good.

**Cause.** The image holds its own engine, which lists over TLS in format 38, and a node speaks only its own.

**Fix.** A restore runs `image/old_listings.py` in the process, which has such an image ask the installed `upwell list`. To have nodes accept the old format from watchers was rejected: it would freeze the wire form of every listing, and an old node would be dropped in silence where it is now told why. An image of format 39 lists in the same way, so the next release must extend that file.

**Test.** `tests/bugs/jobs/upgraded_snapshot_cannot_list.py`.
