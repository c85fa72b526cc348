# Bug S7213: fixed.
"""WRONG, silently. A machine shuts down, and its SIGTERM reaches tasks' children 0.6 s before their workers and node.
Each task counts a command's 100 lines. Those that read the pipe with no wait for the child save their short counts.
Each should be run again. In the control the workers have their signals first.
"""

from harness import run
from tools.slow_shutdown import shut_down_under

run(lambda: shut_down_under(["check_output", "stream", "popen"]))
