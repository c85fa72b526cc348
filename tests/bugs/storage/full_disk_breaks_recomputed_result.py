# Bug S1200: fixed.
"""B4, D15, D24. Deterministic tasks make eight frames of 2 MB, which a task reads. Later the disks fill, and the
frames' machine dies. Reading a frame now raises OutOfDiskError, and still does once there is room again: it is lost for
good. Right: "saved values stay readable", or at the least they are once there is room. The control does not fill the
disks."""

from tools.spot_machines import *

os.mkdir(f"{DIR}/code")
Path(f"{DIR}/code/textures.py").write_text("""import functools
@functools.cache
def table():
    return sum(k * k for k in range(10_000_000)) * 0  # Half a second, once in each process.
""")
sys.path.append(f"{DIR}/code")
import textures


@ray.remote(deterministic=True)
def render(i):
    return np.full(250_000, float(i + textures.table()))


@ray.remote(num_cpus=0, resources={"m3": 1})
def film():
    frames = []
    for i in range(8):
        frames.append(render.remote(i))
        assert ray.get(frames[i])[0] == i
    return frames


def main():
    machines = [Machine(number).small_disk(300) for number in (1, 2, 3)]
    connect(form(machines), machines[0])
    frames, ballast = get(film.remote()), []
    for size in [] if CONTROL else [20 * MB, MB // 2]:
        with contextlib.suppress(ray.exceptions.OutOfDiskError):
            for _ in range(100):
                ballast.append(ray.put(np.ones(size, np.uint8)))
    power_off(machines[2])

    def read(seconds):
        return [attempt(lambda: bool(get(ref)[0] == i), seconds) for i, ref in enumerate(frames)]

    print("with full disks:", set(read(5)))
    ballast.clear()
    time.sleep(5)
    ray.put(np.ones(50 * MB, np.uint8))
    outcomes = read(20)
    print("with room again:", set(outcomes))
    print(f"frames that can be read once there is room again: {outcomes.count(True)}, expected 8")
    return outcomes.count(True) != 8


run(main)
