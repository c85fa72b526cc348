"""Private network, PID and mount namespaces: no packet leaves them, and nothing in them outlives the run."""

import os
import shutil
import subprocess
import sys

INSIDE = "CHAOS_SANDBOX"
# Debian's package for each tool.
TOOLS = {"ip": "iproute2", "tc": "iproute2", "nft": "nftables", "mkfs.ext4": "e2fsprogs", "unshare": "util-linux"}


def sh(*command, stdin: str | None = None) -> None:
    subprocess.run(list(map(str, command)), input=stdin, text=True, check=True, stdout=subprocess.DEVNULL)


def enter(module: str) -> None:
    """Starts this program again inside, unless it is there already."""
    if os.environ.get(INSIDE):
        sh("mount", "-t", "tmpfs", "chaos", "/run")  # Where `ip` keeps namespaces, and where the disks will be.
        sh("mount", "-t", "tmpfs", "chaos", "/dev/shm")
        return
    again = [sys.executable, "-m", module, *sys.argv[1:]]
    if os.geteuid() != 0:
        print("Namespaces and loop mounts need root, so this runs under sudo.", flush=True)
        os.execvp("sudo", ["sudo", *again])
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if missing := sorted({package for tool, package in TOOLS.items() if not shutil.which(tool)}):
        print(f"Installing {' '.join(missing)}", flush=True)
        sh("apt-get", "update")
        sh("apt-get", "install", "--yes", *missing)
    os.environ[INSIDE] = "1"
    # The shell stays as process 1, to reap the orphans of killed nodes.
    unshare = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
    os.execvp("unshare", [*unshare, "sh", "-c", '"$@"; exit $?', "sh", *again])
