# G7: an error lost its own `pid` and `ip`

**How it showed.** `except psutil.NoSuchProcess as error` read the worker's PID.

**Found by** the audit of `d39d859`.

**Cause.** The fields of `RayTaskError` were written over the cause's.

**Fix.** The engine keeps its report apart, and a field is looked up there only if the cause lacks it. That goes for `cause` too.

**Tests.** `tests/bugs/code/error_loses_its_own_fields.py`.

**Cost.** None.

**What is left.** `AttributeError.name` is None, as it is after any pickle in Python 3.11.
