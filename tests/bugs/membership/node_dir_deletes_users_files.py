# Bug O5: fixed.
"""`upwell node --dir D` is given a folder that has the user's own files. It deletes some, and closes the folder to
the user's group. It should leave them alone, or refuse the folder as `upwell up` does."""

from tools.commands import *

FILES = "notes.txt", "log/paper.draft", "blobs/labels.draft", "failures/robot-17.mp4", "failures/robot-18.mp4"


def main():
    data = WORK / "data"
    for name in FILES:
        (data / name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        (data / name).write_text("the only copy")
        os.utime(data / name, (time.time() - 7 * 86400,) * 2)
    data.chmod(0o775)
    folder = data / "upwell" if CONTROL else data
    node = launch(UPWELL, "node", "--dir", folder, "--listen", "127.0.0.1:7733", "--copies", 1, "--cpus", 1)
    finish(node, 6)
    gone = [name for name in FILES if not (data / name).exists()]
    mode = data.stat().st_mode & 0o777
    print(f"{len(gone)} of {len(FILES)} files deleted, mode {mode:o}; expected none and 775: {gone}")
    return gone or mode != 0o775


run(main)
