# R7156: async actors loop overtakes its thread

**Found by** a tester of 0.3.0. LOST actor; one death. An async actor awaits a task, and has a thread that reports its version to another actor. The task ends while the actor is being recovered. The recovery ends in `ActorDiedError`: "one of its threads or tasks made a different call". Right: it goes on, and the reports only go up. With `--groups` it has no thread, and a second concurrency group answers callers instead: "its reply was different".

**Cause.** A loop that goes idle records nothing. In a replay it comes to that place with its own turns used up, finds the task's result in its mailbox, and takes that in without giving up its turn (concurrency/mail.py:126-136), though the log has later turns of other threads. A timer that is due does the same.

**Fix.** A loop that has used up its record hands over for as long as the script has turns of others, as a thread's own loop did already. It costs nothing outside a replay.

**Test.** `tests/bugs/concurrency/async_actors_loop_overtakes_its_thread.py`.
