# Bug L5: fixed.
"""An actor reads a device and has `checkpoint="every_call"`, as the docs advise. While the disks are short of room
its checkpoints are skipped, but its calls are answered. Its node later dies, and it is dead for good. It should have
every reading that it gave."""

from tools.answers import *


@ray.remote(checkpoint="pickle_every_call")
class Camera:
    def __init__(self):
        self.frames, self.readings = np.random.default_rng(0).bytes(60_000_000), []

    def read(self):
        with ray.unrecorded():
            self.readings.append(os.urandom(4).hex())
        return self.readings[-1]

    def all(self):
        return self.readings


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "none", DIR], check=True)
    start()
    camera = Camera.remote()
    refs = [camera.read.remote()]
    get(refs)
    node = node_of("actors", "Camera")
    time.sleep(2)
    with open(f"{DIR}/ballast", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(DIR).free - 150_000_000)
    time.sleep(1)
    refs += [camera.read.remote() for _ in range(3)]
    ray.wait(refs, num_returns=len(refs), timeout=10)  # To wait for room, or to refuse these calls, would be right too.
    os.remove(f"{DIR}/ballast")
    given = [reading for reading in map(answer, refs) if reading != "OutOfDiskError"]
    kill(node)
    kept = answer(camera.all.remote())
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return differs(kept if isinstance(kept, str) else [reading for reading in kept if reading in given], given)


run(main)
