# Bug O13: fixed.
"""A backup is taken of a frozen cluster. Later `upwell down --dir BACKUP` is typed, to be sure before the copy is
deleted. It ends the running original's nodes, and removes its key. The original should go on."""

from tools.commands import *


def main():
    up()
    nodes = [psutil.Process(pid) for pid in harness._pids.values()]
    for node in nodes:
        node.suspend()
    subprocess.run(["cp", "-a", DIR, "backup"], check=True)
    for node in nodes:
        node.resume()
    if not CONTROL:
        command("down", "--dir", "backup")
    status, out, said = command("submit", "--dir", DIR, "--wait", script("job.py", "print(42)"), timeout=30)
    alive = sum(node.is_running() and node.status() != psutil.STATUS_ZOMBIE for node in nodes)
    print(
        f"{alive} of the original's 3 nodes run, and a job gave status {status}, {out or said[:45]!r}; expected "
        f"3, 0 and 42"
    )
    return (alive, status, out) != (3, 0, "42\n")


run(main)
