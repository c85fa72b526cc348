# S15: `init()` failed if its node began another life at that moment

**How it showed.** A script connected to a founder just as that gave up [its second cluster](S3-second-cluster.md), and got `ConnectionError`.
Any node that has been taken for dead restarts in the same way.

**Found** during the work on these fixes. The check that showed it is not recorded.

**Cause.** A node hangs up on its callers between two lives. A new driver took that for nobody being there.

**Fix.** It asks again, up to five times.

**Test.** `a_node_that_hangs_up_as_it_begins_another_life…` in the client.

**Cost.** A port at which something else hangs up is reported half a second later.
