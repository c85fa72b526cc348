# Bug W1: fixed.
"""A task writes a file, and is killed two seconds later. Its re-run's clock stayed two seconds slow to the end."""

from tools.outcomes import *


@ray.remote
def report(folder):
    began = time.time()
    with open(f"{folder}/began", "w") as file:
        file.write(f"{began} {os.getpid()}")
    os.rename(f"{folder}/began", f"{folder}/written")
    with ray.unrecorded():
        until(lambda: os.path.exists(f"{folder}/go"))
    return time.time()


def main():
    ray.init(num_cpus=2)
    ref = report.remote(DIR)
    until(lambda: os.path.exists(f"{DIR}/written"))
    time.sleep(2)
    with open(f"{DIR}/written") as file:
        worker = int(file.read().split()[1])
    if not CONTROL:
        os.kill(worker, 9)
    told_to_go = time.time()
    os.mkdir(f"{DIR}/go")
    return differs(f"{max(0, told_to_go - get(ref)):.0f} s slow", "0 s slow")


run(main)
