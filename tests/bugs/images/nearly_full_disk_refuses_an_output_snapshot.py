# Bug R540: fixed.
"""A task names a folder by what native code has drawn, while the disks have no room for a snapshot. A little room comes
a moment later. The folder should wait for that, and the task should return its name after a death."""

import ctypes

from tools.answers import *
from upwell._core.process import attached
from upwell._core.recording import unrecorded

LEFT_BYTES = 75 << 20


@ray.remote
def make(folder):
    libc = ctypes.CDLL(None)
    libc.getentropy(key := ctypes.create_string_buffer(6), 6)
    libc.mkdir(f"{folder}/made/{key.raw.hex()}".encode(), 0o700)
    with unrecorded():
        if not os.path.islink(f"{folder}/pid"):
            os.symlink(str(os.getpid()), f"{folder}/pid")
        wait_until(Path(folder, "killed").exists)
    return [key.raw.hex()]


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", DIR], check=True)
    start()
    with open(f"{DIR}/ballast", "wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(DIR).free - LEFT_BYTES)
    wait_until(lambda: all(node["disk_is_full"] for node in json.loads(cli("status", "--json"))["nodes"]))
    os.mkdir(f"{(folder := new_scratch())}/made")
    result, session = make.remote(folder), attached().session
    wait_until(
        lambda: any(key.startswith(("waiting", "inexact")) for key, _ in session.list_warnings(session.caller_id))
    )
    os.remove(ballast.name)
    wait_until(lambda: os.path.islink(f"{folder}/pid"))
    if not CONTROL:
        os.kill(int(os.readlink(f"{folder}/pid")), signal.SIGKILL)
    Path(folder, "killed").touch()
    got = answer(result)
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return differs(got, os.listdir(f"{folder}/made"))


run(main)
