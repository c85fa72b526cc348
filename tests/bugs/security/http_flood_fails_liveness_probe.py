# Bug X6: fixed.
"""A stranger with no token asks a node's `--http` port for /healthz in a loop. Real probes are then hung up on, and
six such in a row have Kubernetes kill a healthy node. Nearly every probe should get its 200."""

from tools.strangers import *

PORT, PROBES = 8080, 50
REQUEST = b"GET /healthz HTTP/1.1\r\n\r\n"


def flood():
    lines = []
    while True:
        lines.append(line := socket.socket())
        line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))
        line.settimeout(0.01)
        try:
            line.connect((b"127.0.0.1", PORT))
            line.send(REQUEST)
        except OSError:
            lines.pop().close()
        if len(lines) > 500:
            lines.pop(0).close()


def probe():
    time.sleep(0.1)
    try:
        with socket.create_connection(("127.0.0.1", PORT), timeout=3) as line:
            line.sendall(REQUEST)
            return line.recv(12) == b"HTTP/1.1 200"
    except OSError:
        return False


def main():
    launch(
        UPWELL,
        "node",
        "--dir",
        "node",
        "--listen",
        "127.0.0.1:7733",
        "--http",
        f"127.0.0.1:{PORT}",
        "--copies",
        1,
        "--cpus",
        1,
    )
    assert until(probe)
    for _ in range(0 if CONTROL else 2):
        stranger(flood)
    time.sleep(1)
    failed = sum(not probe() for _ in range(PROBES))
    print(f"{failed} of {PROBES} probes failed, expected none, or at most 2")
    return failed > 2


run(main)
