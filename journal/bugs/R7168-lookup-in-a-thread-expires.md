# R7168: lookup in a thread expires

**Found by** a tester of 0.3.0. ERROR in place of a result; one killed worker. A task's four threads each look up a named actor and call it. After the task's worker has been killed, a `get_actor` raises `ObjectExpiredError`, though the actor lives. Right: every lookup finds it. It takes a few tries, each with six new tasks and one kill. The cause is not known. A lookup is a submission and then a `get` of its answer (crates/client/src/session.rs:438), and that answer has gone. A guess: the task's first output snapshot cuts the history that held it, while a restored thread still has to read it. In 12 rounds, all 15 errors were among their task's first six lookups. `list_named_actors` fails alike. Calls and puts did not, in 13 and 16 rounds. With `checkpoint="every_output"` on the task (`--every`) it did not show in 70 s. 0.2.0 has it too. Fix: find which cut drops the answer. Meanwhile `inquire` could ask again when its answer has expired.

**Fix.** Once an attempt is past its history, a put or an inquiry that it repeats is made anew, under the ID that it proposes. The guess that an output snapshot cuts the history was wrong: none does.

**Test.** `tests/bugs/concurrency/lookup_in_a_thread_expires.py`.
