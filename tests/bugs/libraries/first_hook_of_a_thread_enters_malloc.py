# Bug R7500: open.
# Symptom: "got [{'inside_a_new_threads_malloc': 1}"
"""HANG, with no fault, for an allocator that holds a lock there. A preloaded `malloc` opens an ordinary file, in the
first call that a native thread makes to it. The hook for that calls `malloc` again. Right: it does not, as in plain
Python (the control).
"""

from tools.hooked_calls import *

run(lambda: any_differs({"inside_a_new_threads_malloc": 0}))
