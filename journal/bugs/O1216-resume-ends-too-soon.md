# O1216: `upwell resume` said that the cluster had gone on while it still waited

**How it showed.** Three nodes of four lost their disks. The command succeeded, and `upwell status` asked for it again.

**Found by** the tester of the operator's tools.

**Cause.** The first recovery only decided a proposal of the old leader's, and a second needed the operator's word too. The command had ended on seeing any view.

**Fix.** It goes on answering doubts until most voters have a leader.

**Test.** `membership/resume_succeeds_and_the_cluster_still_waits.py`.
