# Bug G7144: fixed.
"""ERROR in place of a result. One ordinary fault: the package index is down for a moment. A task with `pip` packages
is submitted while the index answers 503, and raises. The index is then back, but every later task of that program
with those packages raises the same error at once. Right: at least the later ones run. journal/environments.md admits
it (b36). The known issues do not list it. The control's index is always up.
"""

import http.server
import io
import threading
import zipfile

from tools.ext4_machines import *

WHEEL, is_up = "legs-1.0-py3-none-any.whl", threading.Event()
FILES = {
    "legs.py": "COUNT = 4",
    "legs-1.0.dist-info/METADATA": "Metadata-Version: 2.1\nName: legs\nVersion: 1.0\n",
    "legs-1.0.dist-info/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    "legs-1.0.dist-info/RECORD": "",
}


class Index(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if not is_up.is_set():
            return self.send_error(503)
        with zipfile.ZipFile(wheel := io.BytesIO(), "w") as archive:
            for name, text in FILES.items():
                archive.writestr(zipfile.ZipInfo(name), text)
        body = wheel.getvalue() if self.path.endswith(".whl") else f'<a href="/{WHEEL}">{WHEEL}</a>'.encode()
        self.send_response(200)
        self.send_header("Content-Type", "text/html"), self.send_header("Content-Length", len(body)), self.end_headers()
        self.command == "HEAD" or self.wfile.write(body)

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


@ray.remote(runtime_env={"pip": ["--index-url=http://127.0.0.1:7999/simple", "legs"]})
def count():
    return __import__("legs").COUNT


def main():
    for name in [it for it in os.environ if it.upper().startswith(("PIP_", "UV_")) or it.upper().endswith("_PROXY")]:
        del os.environ[name]
    os.environ.update(PIP_CONFIG_FILE=os.devnull, UV_NO_CONFIG="1", TMPDIR=DIR)
    sh(
        f"mkdir -p -m 700 {(built := f'/var/tmp/upwell-environments-{os.getuid()}')} "
        f"&& mount -t tmpfs -o mode=700 own {built}"
    )
    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", 7999), Index).serve_forever, daemon=True
    ).start()
    machines()
    if CONTROL:
        is_up.set()
    print("first:", outcome(count.remote(), 60))
    is_up.set()
    time.sleep(5)
    return differs("a task, once the index is back", outcome(count.remote()), 4)


run(main)
