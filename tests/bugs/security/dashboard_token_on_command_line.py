# Bug X7: fixed.
"""`upwell dashboard` starts a browser with the token in its arguments. Another user reads it from /proc, and with it
the cluster's output and tracebacks. Nothing on a command line should open the dashboard."""

import re

from tools.strangers import *


def spy(port):
    """The first line of each answer, for every secret-looking word of any command line."""
    words = {
        word
        for path in Path("/proc").glob("[0-9]*/cmdline")
        for word in re.findall(rb"=([\w-]{16,})", path.read_bytes())
    }
    answers = []
    for word in words:
        with socket.socket() as line:
            line.connect((b"127.0.0.1", port))
            line.sendall(b"GET /api/snapshot HTTP/1.1\r\nAuthorization: Bearer " + word + b"\r\n\r\n")
            answers.append(line.recv(12).decode())
    return answers


def main():
    up(1, 1)
    script("xdg-open", "#!/bin/sh\nsleep 60\n").chmod(0o755)  # A browser keeps its arguments for as long as it runs.
    env = os.environ | {"PATH": f"{WORK}:{os.environ['PATH']}"}
    dashboard = launch(
        UPWELL, "dashboard", "--dir", DIR, "--listen", "127.0.0.1:8265", *["--no-open"] * CONTROL, env=env
    )
    assert until(dashboard.output)
    time.sleep(1.5)
    answers = as_stranger(spy, 8265)
    assert isinstance(answers, list), answers
    print(f"the other user was answered {answers}, expected no 200")
    return "HTTP/1.1 200" in answers


run(main)
