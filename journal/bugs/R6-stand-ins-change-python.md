# R6: stand-ins changed correct Python, with no fault

| What | Cause | Fix |
|---|---|---|
| `a[time.time() - a > 60]` raised for an array | `time.time()` returned a `Reading` where the bytecode seemed only to compare it | It is a float. A busy loop's record is kept small by `inputs/pace.rs` |
| `ThreadPool.imap_unordered` gave the slow result first | It was replaced by `imap` | It is the real one. The order in which it gave its results is recorded |
| `randomblob()` raised in a schema that is not trusted | Python cannot mark a function as innocuous | It is defined by SQLite's own interface |
| `inspect.signature(datetime.now)` raised | The stand-in had none | It names the method that it wraps |
| `create_task(context=` the running one`)` raised | The stand-in entered that context | The branch is kept on the task |

**Found by** the audit of `d39d859`.

**Tests.** In `tests/bugs`: `clock_compared_with_array.py`, `imap_unordered_is_ordered.py` and `stand_ins_raise_in_plain_code.py`.

**Python's own tests** of the patched modules were then run inside a task: about 11,000, in 65 suites, and those of threads and event loops inside actors too.
`tests/test_standard_library.py` keeps the quick ones. They found these:

| What | Fix |
|---|---|
| `now()` of a subclass of `datetime` skipped its constructor, and called its `replace` | It is made as Python makes it |
| A temporary file's name had 16 random characters | It has 8, and one that is taken is passed over |
| `DirEntry.is_file()` said what a link had led to when its folder was listed | It looks when it is asked |
| `_thread.interrupt_main()` did nothing, and a task's own SIGINT ended its worker | Each raises `KeyboardInterrupt` (`task_interrupts_itself.py`) |

These still differ, and no program is known to depend on them: a mock of `random.Random.random` or `os.open` is not seen by the stand-ins; a `DirEntry` can be
pickled, and an unclosed `scandir` gives no warning; a connection's `type()` is a subclass of `sqlite3.Connection`; `as_completed` keeps its last future
until the next; a timer's debugging traceback has one more frame; and SIGINT's handler reads as `SIG_DFL`, so that one from outside ends a worker.

The suites of sockets, signals, commands, selectors and asyncio were run again in plain, threaded and async actors, and compared with plain Python on its main thread and on another. Beyond the above, these differ:

| Test | Why |
|---|---|
| `test_pidfd_send_signal` | It sends itself SIGINT through a descriptor, which counts as one from outside |
| `test_asyncio_run_without_uncancel`, and the `test_interrupt_` ones were left out with it | `asyncio.run` handles SIGINT only if it finds Python's own handler. So `interrupt_main()` raises `KeyboardInterrupt` at once, and does not cancel the task first |
| `test_invalid_args` | `Popen` with no command raises `KeyError`, not `TypeError` |
| `test_proc_exited`, `test_subprocess_repr` | Their process is a mock, which claims to have any attribute |

Each branch's clock was at first estimated apart, so a coroutine or a thread was shown an earlier time than another had just seen. A reading is now
estimated only if nobody else in the process has had a recorded one since the last: `clock_goes_back_between_coroutines.py`.

An object's hash changed if its `__class__` was set from a class that the worker had loaded before the program, such as `logging.Logger`, to one of the program's,
or back. A set that held it then missed it. The assignment now keeps the hash that it had: `new_class_changes_hash.py`.

**Cost.** After sixteen readings at one place, a clock that is read again and again there may be up to 250 µs behind. It still rises with each reading.
The tape's format changed. Speed was not measured.
