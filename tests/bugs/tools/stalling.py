"""A job links a marker to its PID, and waits in native code until the script kills it."""

import os
import signal
from pathlib import Path


def await_kill(library, marker):
    """It may be saved while it waits. Restored, it finds that the kill is over, and goes on."""
    while True:
        library.sleep(5)
        if library.access(marker, os.F_OK) == 0:
            return


def release(marker):
    """Makes the file that the link names."""
    Path(marker).touch()


def kill_stalled(marker):
    os.kill(int(os.readlink(marker)), signal.SIGKILL)
    release(marker)
