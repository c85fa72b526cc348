# Bug X5: fixed.
"""A stranger with no key sends TLS hellos to a node's port and never finishes. A real node then cannot join, and
says nothing of why. It should get in within seconds."""

import resource

from tools.strangers import *

PORT = 7733


def record_hello():
    """What any copy of the command sends first, whatever its key."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        script("any.key", "ab" * 32).chmod(0o600)
        launch(UPWELL, "status", "--address", f"127.0.0.1:{server.getsockname()[1]}", "--key-file", "any.key")
        return server.accept()[0].recv(4096)


def flood(hello):
    lines = []
    while True:
        lines.append(line := socket.socket())
        line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))
        line.settimeout(0.01)
        try:
            line.connect((b"127.0.0.1", PORT))
            line.send(hello)
        except OSError:
            lines.pop().close()
        if len(lines) > 3000:
            lines.pop(0).close()


def node(name, port, *flags):
    own = ["--dir", WORK / name, "--machine", name, "--listen", f"127.0.0.1:{port}", "--key-file", WORK / "cluster.key"]
    return launch(UPWELL, "node", "--cpus", 1, *own, *flags)


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    hello = record_hello()
    assert until(node("a", PORT).output)
    floods = [stranger(flood, hello) for _ in range(0 if CONTROL else 2)]
    time.sleep(2)
    node("b", PORT + 1, "--join", f"127.0.0.1:{PORT}")

    def ready():
        status, said = command("status", "--json", "--address", f"127.0.0.1:{PORT + 1}", "--key-file", "cluster.key")
        return status == 0 and said.count('"ready"') >= 2

    began = time.monotonic()
    has_joined = until(ready, 20)
    took = time.monotonic() - began
    assert all(each.is_alive() for each in floods)
    print(f"the second node joined: {has_joined}, after {took:.1f} s; expected True, in a few seconds")
    return not has_joined


run(main)
