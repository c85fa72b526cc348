# Bug S7009: fixed.
"""A library makes each kind of call that has a hook from each place where ordinary code may not run: as its thread
ends, in a signal's handler, in a fork beside a thread that makes the same calls, and inside `malloc`. It does so in a
task, and in an actor's own thread. Each must return as it does in plain Python (the control).
"""

from tools.hooked_calls import *

run(lambda: any_differs({"as_a_thread_ends": 1, "in_a_handler": 5, "in_a_fork": 40, "inside_malloc": 0}))
