# R6: stand-ins changed correct Python, with no fault

| What | Cause | Fix |
|---|---|---|
| `a[time.time() - a > 60]` raised for an array | `time.time()` returned a `Reading` where the bytecode seemed only to compare it | It is a float. A busy loop's record is kept small by `inputs/pace.rs` |
| `ThreadPool.imap_unordered` gave the slow result first | It was replaced by `imap` | It is the real one. The order in which it gave its results is recorded |
| `randomblob()` raised in a schema that is not trusted | Python cannot mark a function as innocuous | It is defined by SQLite's own interface |
| `inspect.signature(datetime.now)` raised | The stand-in had none | It names the method that it wraps |
| `create_task(context=` the running one`)` raised | The stand-in entered that context | The branch is kept on the task |

**Tests.** In `tests/bugs/reruns`: `clock_compared_with_array.py`, `imap_unordered_is_ordered.py` and `stand_ins_raise_in_plain_code.py`.

Each branch's clock was at first estimated apart, so a coroutine or a thread was shown an earlier time than another had just seen. A reading is now
estimated only if nobody else in the process has had a recorded one since the last: `clock_goes_back_between_coroutines.py`.

Still open: an object's hash changes if its `__class__` is set from a class that the worker had loaded before the program, such as `logging.Logger`, to one of the
program's, or if its class is later given a `__hash__` that calls `object`'s. A set that held it then misses it (`new_class_changes_hash.py`).

**Cost.** After sixteen readings at one place, a clock that is read again and again there may be up to 250 µs behind. It still rises with each reading.
The tape's format changed. Speed was not measured.
