"""Has `os.forkpty` open its terminal before the interpreter prepares to fork.

To open one may wait for a snapshot. That needs the lock of the list of threads, which a fork holds from Python 3.13 on.
"""

import os
import sys
from posix import close

from upwell._worker.patching import sites


def install() -> None:
    if sys.version_info >= (3, 13):
        sites.replace(os, "forkpty", forkpty)


def forkpty() -> tuple[int, int]:
    assert sys.version_info >= (3, 13)
    master, slave = os.openpty()
    try:
        os.set_inheritable(master, True)
        os.set_inheritable(slave, True)
        pid = os.fork()
    except BaseException:
        close(master)
        close(slave)
        raise
    if pid:
        close(slave)
        return pid, master
    close(master)
    os.login_tty(slave)
    return 0, -1
