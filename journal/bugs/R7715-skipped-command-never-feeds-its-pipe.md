# R7715: skipped command never feeds its pipe

**Found by** a tester. LOST data, and a WRONG reply. One ordinary fault: a node dies. Default settings. An actor keeps a filter open (`sort`), and each call runs a command whose `stdout` is that child's `stdin`. After a death the filter is started again, but the finished commands are skipped, so its output lacks all that they had sent. The only warning is that sort "may take effect twice". With `--own` the pipe is the actor's own, and nothing warns. A memfd that is passed by `pass_fds` is alike. Right: all eight lines. The control kills nothing.

**Cause.** A finished command is taken from the log (_worker/effects/processes/commands.py) though it was handed a pipe that outlives it. That counts as no talk with the child, so there is no snapshot either.

**Fix.** As for R7714: a command that is handed any descriptor but a regular file with a name, `/dev/null` or the worker's own streams has the process saved with its outcome.

**Test.** `tests/bugs/processes/skipped_command_never_feeds_its_pipe.py`.
