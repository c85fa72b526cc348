# G172: `options()` kept its caller's dict

**How it showed.** A loop changed one `runtime_env` and made a variant of a function each time. All the variants ran with the last value, in silence.

**Found by** programs written to test the Python API.

**Cause.** The dict was kept, and read at the first call.

**Fix.** The dicts and lists in options are copied when they are given.

**Test.** `test_options_are_as_they_were_when_they_were_given`, in `tests/test_environments.py`.

**Cost.** That copy. Not measured.
