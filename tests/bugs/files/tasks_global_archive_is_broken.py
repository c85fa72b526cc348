# Bug F2704: fixed.
"""A task leaves a ZIP file open in a global, and its worker ends. The file is left unreadable. Right: it is whole."""

import zipfile

from harness import *

archives = {}


@ray.remote(max_calls=1)
def record(path):
    archives["episodes"] = zipfile.ZipFile(path, "w")
    archives["episodes"].writestr("first", "x")
    if CONTROL:
        archives.pop("episodes").close()
    return os.getpid()


def main():
    start()
    pid = get(record.remote(path := f"{DIR}/episodes"))
    assert until(lambda: not psutil.pid_exists(pid), 60)
    return differs(zipfile.is_zipfile(path), True)


run(main)
