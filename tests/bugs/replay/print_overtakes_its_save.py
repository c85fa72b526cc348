# Bug R3200: fixed.
"""While a node's backups are frozen, a task there draws keys and prints them. Right: it is not held up, and none is
shown until they thaw. Then all are, in order.
"""

import contextlib
import ctypes
import io
import re
import uuid

from harness import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

LINES = 100


@ray.remote
def talk(folder):
    """Its name and the folder tell how far it has come, and neither waits for a save."""
    Path(folder, "pid").write_text(str(os.getpid()))
    with ray.unrecorded(saves=False):
        ctypes.CDLL(None).prctl(15, b"waiting")
        until(Path(folder, "go").exists)
    keys = []
    for _ in range(LINES):
        keys.append(uuid.uuid4().hex)
        print(keys[-1])
    ctypes.CDLL(None).prctl(15, b"printed")
    return keys


def main():
    os.environ["UPWELL_FOLD_PRINTS"] = "0"
    start(3, 2, "--failure-timeout-s", "30")
    own, folder = ray.get_runtime_context().get_node_id(), Path(new_scratch())
    others = [it["pid"] for it in json.loads(cli("status", "--json"))["nodes"] if it["id"] != own]
    with contextlib.redirect_stdout(io.StringIO()) as output:
        done = talk.options(scheduling_strategy=NodeAffinitySchedulingStrategy(own, soft=False)).remote(folder)
        pid = until(lambda: (folder / "pid").exists() and (folder / "pid").read_text())
        assert until(lambda: Path(f"/proc/{pid}/comm").read_text() == "waiting\n")
        [os.kill(other, signal.SIGSTOP) for other in others]
        (folder / "go").touch()
        has_gone_on = until(lambda: Path(f"/proc/{pid}/comm").read_text() == "printed\n", 10)
        early = until(output.getvalue, 0.5)
        [os.kill(other, signal.SIGCONT) for other in others]
        keys = get(done)
        is_whole = until(lambda: re.findall(r"\w{32}", output.getvalue()) == keys)
    return differs((has_gone_on, bool(early), is_whole), (True, False, True))


run(main)
