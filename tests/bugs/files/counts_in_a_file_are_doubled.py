# Bug F1504: fixed.
"""A task keeps counts in a file that Python has opened, and that native code reads and writes. Its worker dies. The
replay began from the counts that the first run had left. Right: 12 visits in all."""

from harness import *


@ray.remote
def train(folder):
    with open(f"{folder}/visits", "w+b") as table:
        table.truncate(8 * 4000)
        for step in range(12):
            table.seek(0)
            visits = np.fromfile(table, dtype=np.int64)
            visits[step % 4] += 1
            table.seek(0)
            visits.tofile(table)
            if step == 9:
                with open(f"{folder}/pid", "w") as file:
                    file.write(str(os.getpid()))
                time.sleep(4)
    return int(visits.sum())


def main():
    start()
    job = train.remote(DIR)
    for _ in range(600):
        if not os.path.exists(f"{DIR}/pid"):
            time.sleep(0.1)
    time.sleep(2)
    if not CONTROL:
        os.kill(int(open(f"{DIR}/pid").read()), signal.SIGKILL)
    got = get(job), int(np.fromfile(f"{DIR}/visits", dtype=np.int64).sum())
    print("visits in the result and in the file:", got, "expected (12, 12)")
    return got != (12, 12)


run(main)
