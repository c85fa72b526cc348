# Bug M7306: fixed.
"""The main job, while every machine or some of them reboot again and again, each with an empty /dev/shm. A rollout
raised the engine's own `IndexError` from `os.write`, and the tasks that fetch timings raised too. Right: the job is
right, and all of its timings can be fetched."""

import random

from tools.booting_nodes import *

SECONDS = int(os.environ.get("SECONDS_OF_JOB", "50"))


def main():
    nodes, draws = cluster(4, cpus=3), random.Random(os.environ.get("SEED", "1"))
    flags = f"--address={ADDRESS}", "--simulators=6", f"--seconds={SECONDS}", "--faults-at=5", "--json"
    with open(f"{DIR}/said", "w+") as said:
        command = [sys.executable, "-m", "benchmarks.training", *flags]
        job = subprocess.Popen(command, cwd=Path(__file__).parents[3], stdout=subprocess.PIPE, stderr=said, text=True)
        ends_at = time.monotonic() + SECONDS
        time.sleep(10)
        while time.monotonic() < ends_at and not CONTROL:
            victims = draws.sample(nodes, draws.choice([1, 4, 4]))
            for node in victims:
                node.kill()
            time.sleep(draws.uniform(0, 3))
            for node in victims:
                node.start()
            time.sleep(draws.uniform(5, 12))
        report = json.loads(job.communicate(timeout=300)[0] or "{}")
        said.seek(0)
        print(text := said.read())
    return differs((report.get("problems"), "timings" in text), ([], False))


run(main)
