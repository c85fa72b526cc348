# Bug X2: fixed.
"""Another user makes /tmp/upwell with a `cluster.key` of their choice before `upwell node --dir /tmp/upwell` founds
a cluster there, or plants the file that `--key-file` is to create. Their key then opens the cluster. The node should
refuse, as `up` does."""

from tools.strangers import *

THEIRS = "ab" * 32


def plant(path):
    path.parent.mkdir(mode=0o777, exist_ok=True)
    path.write_text(THEIRS)


def main():
    (WORK / "their.key").write_text(THEIRS)
    (WORK / "their.key").chmod(0o600)
    opened = []
    for name, port, key, flags in [
        ("--dir", 7733, SHARED / "upwell" / "cluster.key", ["--dir", SHARED / "upwell"]),
        ("--key-file", 7734, SHARED / "cluster.key", ["--dir", WORK / "node", "--key-file", SHARED / "cluster.key"]),
    ]:
        if not CONTROL:
            as_stranger(plant, key)
        node = launch(UPWELL, "node", "--listen", f"127.0.0.1:{port}", "--copies", 1, "--cpus", 1, *flags)
        until(lambda: node.poll() is not None or "listens" in node.output(), 10)
        job = script("job.py", "import os\nprint('ran as user', os.getuid())")
        _, said = command(
            "submit", "--address", f"127.0.0.1:{port}", "--key-file", "their.key", "--wait", job, timeout=20
        )
        opened += [name] * ("ran as user" in said)
    print(f"the other user's key ran a job on the node that was given: {opened}, expected neither")
    return opened


run(main)
