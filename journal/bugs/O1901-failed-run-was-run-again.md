# O1901: a script's run of Train that had failed was run again

**Found by** the tester of the clients.

**How it showed.** A script caught `TrainingFailedError`, and wrote that down. After a death it trained again, succeeded, and contradicted itself.

**Cause.** Only a run that returned was logged, and followed by a snapshot.

**Fix.** So is one that raises.

**Test.** `libraries/failed_train_run_is_run_again.py`.
