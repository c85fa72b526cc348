"""A way to kill a task or a call at a chosen line. Workers import this too, so only the driver's side uses the
harness."""

import contextlib
import os
import resource
import time
from pathlib import Path

import psutil
import upwell


class Pause:
    """The first run that calls it waits there until the driver has struck. Any later run goes straight on."""

    def __init__(self, folder):
        self.reached, self.over = f"{folder}/pause-reached", f"{folder}/pause-over"

    def __call__(self):
        # One call both looks and marks, since a process may be restored from an output snapshot between any two.
        with upwell.unrecorded(), contextlib.suppress(FileExistsError):
            os.symlink(str(os.getpid()), self.reached)
            while not os.path.lexists(self.over):
                time.sleep(0.02)

    def wait(self):
        """The worker that is waiting."""
        deadline = time.monotonic() + 60
        while not os.path.lexists(self.reached):
            assert time.monotonic() < deadline, "the program never came to its pause"
            time.sleep(0.02)
        return psutil.Process(int(os.readlink(self.reached)))

    def kill_node(self):
        import harness

        above = {process.pid for process in self.wait().parents()}
        harness.kill(next(node for node, pid in harness._pids.items() if pid in above))
        self.end()

    def kill_worker(self):
        """As the kernel does when memory runs out. The node lives on."""
        import harness

        worker = self.wait()
        if not harness.CONTROL:
            worker.kill()
        self.end()

    def end(self):
        time.sleep(0.1)
        Path(self.over).touch()


def make_own_appends():
    """As on a shared disk. A worker that has a limit on the size of files leaves none to its node."""
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, resource.RLIM_INFINITY))


def folder(name):
    """A new one, which every node sees."""
    import harness

    path = Path(harness.DIR, "shared", name)
    path.mkdir(parents=True)
    return path


def outcome(ref, timeout=40):
    """The value, or else the error in one line."""
    try:
        return upwell.get(ref, timeout=timeout)
    except Exception as error:
        lines = [line for line in str(error).splitlines() if line.strip() and "under a debugger" not in line]
        return f"{type(error).__name__}: {lines[-1].strip() if lines else ''}"


def differs(what, got, expected):
    time.sleep(0.5)  # So that the engine's warnings come before this line.
    print(f"{what}: got {got!r:.200}, expected {expected!r:.200}")
    return got != expected


def serve(answer):
    """An HTTP server in the driver. `answer(method, path)` gives the body. Returns the server and its URL."""
    import http.server
    import threading

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = answer(self.command, self.path).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_PUT = do_DELETE = do_GET

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server, f"http://127.0.0.1:{server.server_port}"


@upwell.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.entries = []

    def add(self, entry):
        self.entries.append(entry)

    def read(self):
        return self.entries
