# Bug F1511: fixed.
"""An actor has copied and written files on its machine's disk. It is recovered on a machine whose disk is full for a
while. The replay went on without the files. Right: it waits for room."""

import io

from tools.moves import *


@ray.remote
class Keeper:
    def __init__(self):
        shutil.copy(f"{SHARED}/model", f"{OWN}/copy")
        Path(OWN, "notes").write_text("kept")

    def read(self):
        return len(Path(OWN, "copy").read_bytes()), Path(OWN, "notes").read_text()


def main():
    os.mkdir(disk := f"{DIR}/disk3")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "small", disk], check=True)
    Path(disk, "ballast").write_bytes(bytes(1 << 20))
    machines()
    Path(SHARED, "model").write_bytes(bytes(100_000))
    with contextlib.redirect_stderr(io.StringIO()) as said:
        get((keeper := Keeper.options(**on(2)).remote()).read.remote())
        kill_machine(2)
        reply = keeper.read.remote()
        until(lambda: "waits until" in said.getvalue() or ray.wait([reply], timeout=0)[0])
    Path(disk, "ballast").unlink()
    return differs(outcome(reply), (100_000, "kept"))


run(main)
