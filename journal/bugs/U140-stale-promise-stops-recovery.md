# U140: a promise from a later version stopped a recovery for ever

**How it showed.** Three nodes had restarted, and one link stayed broken. None ever got a view.

**Found by** a second reading of [U6](U6-broken-link-and-restart.md)'s fix, in seed 1,249 of its random test.

**Cause.** A convener decides nothing while a node that has promised is ahead of it, and waits for its news. That node had since restarted without the news, beyond the broken link, so no newer promise took that one's place.
The third node kept giving way to the convener.

**Fix.** Such a promise is dropped once its maker is silent. That is safe, since it could as well have been lost: all who are present must still promise, and they are a quorum.

**Test.** `three_nodes_settle_after_any_faults…` in the coordinator always runs that seed.

**Cost.** None.
