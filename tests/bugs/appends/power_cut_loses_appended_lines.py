# Bug F3400: fixed.
"""A task appends lines by `os.write` to a descriptor that it keeps, and power fails on its machine. It is recovered and
returns, with no warning, but the lines that followed the first are gone or are zeros. So are those of a task that had
finished. Right: each line once, and in the end no attribute and no descriptor of the node's."""

from tools.hosts import *

LINES = [f"step {step:04} {'.' * 50}\n" for step in range(200)]


@ray.remote
def trace(path, gate):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for step, line in enumerate(LINES):
        os.write(descriptor, line.encode())
        with ray.unrecorded(saves=False):
            while gate and step == 150 and not os.path.exists(gate):
                time.sleep(0.01)


def main():
    host, data = Host(1), Host(2).real_disk()
    connect(host.found("--copies", 1), host)
    unfinished, finished, gate = (Path(data.disk, "unfinished"), Path(data.disk, "finished"), Path(DIR, "gate"))
    done = [trace.remote(unfinished, gate), trace.remote(finished, None)]
    get(done[1])
    assert until(lambda: unfinished.exists() and LINES[150] in unfinished.read_text())
    power_off(host)
    drop_unsynced(data)
    host.start()
    gate.touch()
    get([*done, ray.put(0)])
    if differs([path.read_text() == "".join(LINES) for path in (unfinished, finished)], [True, True]):
        return True
    node = psutil.Process(host.process.pid)

    def leftovers():
        marks = [it for it in os.listxattr(finished) if "append" in it]
        return marks + [it.path for it in node.open_files() if it.path.startswith(data.disk)]

    until(lambda: not leftovers())
    return differs(leftovers(), [])


run(main)
