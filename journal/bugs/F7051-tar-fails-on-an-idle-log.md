# F7051: tar fails on an idle log

**Found by** a tester of 0.3.0. ERROR, with no fault: `tar` fails on a log that nobody is writing to. An actor appends a few lines to its log, flushes them and replies. The driver then archives the folder. `tar` says "file changed as we read it" and exits with 1, so `check=True` raises. Right: it exits with 0, as it does when the driver waits for two seconds first (the control).

**Cause, from reading.** The node removes its `user.upwell.appends.*` attribute about half a second after the last append (runtime/src/appends/mod.rs:138). That changes the file's change time after the actor's reply has been shown. Any other tool that goes by that time can be misled too.

**Fix.** None yet. The tester proposed: while a run has the file open, leave the mark there, and remove it when the worker closes the file, ahead of its next output.

**Test.** `tests/bugs/appends/tar_fails_on_an_idle_log.py`.
