# Bug F900: open.
# Symptom: "got 1,"
"""On nodes that lack root's capabilities, a task's command has `no_new_privs`, so `sudo` inside a script fails. It
should be as free as the node's own user."""

from harness import *
from tools.pauses import *

import ctypes

PR_CAPBSET_DROP, CAP_SYS_ADMIN = 24, 21


def flag_of_child():
    return int(subprocess.check_output(["grep", "NoNewPrivs", "/proc/self/status"]).split()[1])


def main():
    if not CONTROL:
        ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_SYS_ADMIN, 0, 0, 0)
    start()
    return differs("no_new_privs", get(ray.remote(flag_of_child).remote()), flag_of_child())


run(main)
