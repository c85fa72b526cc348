# Bug F3400: fixed.
"""A task appends until its disk is full, makes room, and appends on. It is killed, and replayed. Right: it is told of
the full disk as in plain Python, in the replay too, and the file has just what it was told had been written."""

import errno

from tools.hosts import *


@ray.remote
def trace(folder, mark):
    descriptor, written, errors = os.open(f"{folder}/trace", os.O_WRONLY | os.O_APPEND | os.O_CREAT), b"", []
    for step in range(100):
        line = f"{step:999}\n".encode()
        try:
            written += line[: os.write(descriptor, line)]
        except OSError as error:
            errors.append(error.errno)
            if len(errors) == 2:
                os.remove(f"{folder}/ballast")
    with ray.unrecorded(saves=False), contextlib.suppress(FileExistsError):
        os.mkdir(mark)
        os.kill(os.getpid(), signal.SIGKILL)
    return written, errors


def main():
    host, data = Host(1), Host(2).small_disk(1)
    connect(host.found("--copies", 1), host)
    Path(data.disk, "ballast").write_bytes(bytes((1 << 20) - (40 << 10)))
    written, errors = get(trace.remote(data.disk, f"{DIR}/mark"))
    return differs((errors, Path(data.disk, "trace").read_bytes() == written), ([errno.ENOSPC] * 2, True))


run(main)
