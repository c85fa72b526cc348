# R2005: an actor died of what the standard library had read for it

**Found by** the tester of the fixes to recorded inputs.

**How it showed.** An actor had replied with one of these, and died in its replay.

| What was neither recorded nor noticed | Fix |
|---|---|
| The PID from `multiprocessing.current_process()` or `make_msgid` | It counts as their caller's question. A search of the standard library found no other function that returns one |
| A log record's process, thread and age | They are recorded as the program reads the attribute |
| The times of `cProfile` | To fetch them is an unrecorded operation |
| `dict(os.environ)`, which has the node's socket | An output that names that variable is one too |

**Test.** `identity/reply_with_a_pid_or_profile_kills_its_actor.py`.

**Cost.** Four more calls for each log record, and one more search of each output's pickle. Not measured.
