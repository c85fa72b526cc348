# Bug F2704: open.
# Symptom: "got False"
"""A task leaves a ZIP file open in a global, and its idle worker is killed. The file is left unreadable. Right: it is
whole."""

import zipfile

from harness import *

archives = {}


@ray.remote
def record(path):
    archives["episodes"] = zipfile.ZipFile(path, "w")
    archives["episodes"].writestr("first", "x")
    if CONTROL:
        archives.pop("episodes").close()
    return os.getpid()


def main():
    start()
    os.kill(get(record.remote(path := f"{DIR}/episodes")), signal.SIGKILL)
    return differs(until(lambda: zipfile.is_zipfile(path), 3), True)


run(main)
