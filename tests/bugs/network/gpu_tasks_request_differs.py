# Bug F12: open.
# Symptom: "got ['NondeterminismError'], expected ['"
"""A task with a GPU posts a key that native code has drawn. Its node dies, and the replay draws another. It should
return the one key that the server has. The GPU here is only counted."""

import http.server
import urllib.request

from tools.shared_folder import *

KEYS = []


class Server(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        KEYS.append(self.rfile.read(int(self.headers["Content-Length"])).hex())
        self.send_response(204)
        self.end_headers()


@ray.remote(num_gpus=1)
def register(url, ledger, gate):
    ctypes.CDLL(None).getrandom(key := ctypes.create_string_buffer(8), 8, 0)
    urllib.request.urlopen(url, key.raw).close()
    ray.get(ledger.add.remote("posted"))
    while not os.path.exists(gate):
        time.sleep(0.05)
    return key.raw.hex()


def main():
    server = http.server.HTTPServer(("127.0.0.1", 0), Server)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    here, doomed, _ = cluster(3, 2, "--gpus", 1)
    ledger = on(here, Ledger).remote()
    done = on(doomed, register).remote(f"http://127.0.0.1:{server.server_port}", ledger, gate := f"{SHARED}/go")
    until(lambda: get(ledger.read.remote()))
    kill(doomed)
    Path(gate).touch()
    got = answer(done)
    assert len(KEYS) == 1, KEYS
    return differs([got], KEYS)


run(main)
