# Bug F7052: fixed.
"""ERROR in place of a result. No fault, and default settings. The case needs `bindfs`. An actor writes each episode
into a folder of its own on a shared disk, closes the file, and removes that folder. Now and then `shutil.rmtree`
raises "Directory not empty". Right: it never does. A task with savepoints fails alike. The disk here is FUSE. Like
NFS, it gives a file that is removed while open a hidden name. NFS itself was not tried. The control has snapshots
off.
"""

import contextlib
import glob

from harness import *

SHARED = f"{DIR}/shared"


def holders():
    for link in glob.glob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError, psutil.Error):
            if os.readlink(link).startswith(SHARED):
                yield psutil.Process(int(link.split("/")[2])).name()


@ray.remote
class Simulator:
    def begin(self):
        os.mkdir(f"{SHARED}/episode")
        self.file = open(f"{SHARED}/episode/steps", "w")

    def play(self):
        self.file.write(str(sum(range(3_000_000))))

    def end(self):
        self.file.close()
        time.sleep(0.02)  # FUSE closes a file a moment late.
        shutil.rmtree(f"{SHARED}/episode")


def main():
    start()
    os.mkdir(SHARED), os.mkdir(f"{DIR}/behind")
    subprocess.run(["bindfs", f"{DIR}/behind", SHARED], check=True)
    simulator = Simulator.options(
        runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}} if CONTROL else None
    ).remote()
    try:
        deadline, episodes = time.monotonic() + 25, 0
        while time.monotonic() < deadline:
            for call in simulator.begin, simulator.play, simulator.play, simulator.end:
                get(call.remote())
            episodes += 1
        print(f"{episodes} episodes, and no error")
    except OSError as error:
        print(f"held by {list(holders())}. After {episodes} episodes: {error.cause}")
        return True
    finally:
        subprocess.run(["umount", "-l", SHARED])


run(main)
