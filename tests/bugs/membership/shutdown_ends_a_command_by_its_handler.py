# Bug S7213: open, now and then.
# Symptom: "got {'exits 0'"
"""WRONG, silently. A machine shuts down, and its SIGTERM reaches tasks' children 0.6 s before their workers and node.
Each task counts a command's 100 lines. The commands handle the signal and exit with 0 or 1, and a short count and an
error are saved. Each should be run again. In the control the workers have their signals first.
"""

from harness import run
from tools.slow_shutdown import shut_down_under

run(lambda: shut_down_under(["exits 0", "exits 1"]))
