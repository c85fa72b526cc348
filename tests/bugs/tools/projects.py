"""Drivers in project folders of their own."""

from harness import *

import textwrap
import threading
from pathlib import Path


def outcome(action, seconds=20):
    """What `action()` returns, or else how it failed."""
    result = [f"no answer in {seconds} s"]

    def attempt():
        try:
            result[0] = action()
        except BaseException as error:
            result[0] = f"{type(error).__name__}: {str(error)[-200:]}"

    thread = threading.Thread(target=attempt, daemon=True)
    thread.start()
    thread.join(seconds)
    return result[0]


def differs(got, expected):
    print(f"got {got}, expected {expected}")
    return got != expected


def project(files):
    """A folder with these files, written a while ago."""
    folder = Path(tempfile.mkdtemp(dir=DIR))
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(textwrap.dedent(text))
        os.utime(folder / name, (time.time() - 100,) * 2)
    return folder


def last_line(folder, *args, seconds=90):
    """Runs that folder's main.py as a driver, and returns the last line that it prints."""
    done = subprocess.run(
        [sys.executable, "main.py", *map(str, args)], cwd=folder, stdout=subprocess.PIPE, text=True, timeout=seconds
    )
    return done.stdout.strip().rpartition("\n")[2] if done.returncode == 0 else f"exit status {done.returncode}"
