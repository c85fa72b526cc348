"""The engine looks at other threads' frames while they start, end and make garbage."""

import subprocess
import sys

PROGRAM = """
import gc, threading, time, weakref
from upwell._native import current_frames

class Garbage:
    def __init__(self):
        self.cycle = self

    def __del__(self):
        global is_finalizing
        is_finalizing = True
        time.sleep(0.001)
        is_finalizing = False

def churn():
    for _ in range(100):
        thread = threading.Thread(target=int)
        thread.start()
        thread.join()

is_finalizing = False
(churner := threading.Thread(target=churn)).start()
looks, garbage = 0, lambda: None
while churner.is_alive():
    gc.set_threshold(1 + looks % 5)
    if garbage() is None and not is_finalizing:
        garbage = weakref.ref(Garbage())
    looks += threading.get_ident() in current_frames()
    time.sleep(0)
print(looks > 0 and gc.isenabled())
"""


def test_a_look_at_the_threads_starts_no_collection_that_would_deadlock():
    assert subprocess.check_output([sys.executable, "-c", PROGRAM], text=True, timeout=60) == "True\n"
