# Bug G1610: fixed.
"""`ray.util.iter` learns that a shard has ended by catching its actor's `StopIteration` around `get`. It should give
all items, and raises `RayTaskError`."""

from harness import *

PROGRAM = "from ray.util.iter import from_range; print(list(from_range(4, 1).gather_sync()))"


def main():
    use_rays_libraries()
    program = PROGRAM.replace(".gather_sync()", ".take(2)") if CONTROL else PROGRAM
    done = subprocess.run([UPWELL, "run", "-c", program], stdout=subprocess.PIPE, text=True, timeout=110)
    return differs(done.stdout.strip(), str(list(range(2 if CONTROL else 4))))


run(main)
