# Bug O7606: fixed.
"""No fault, default settings. A job's script fails while its named actor is in an endless loop. The job is submitted
again 15 s later. The old actor now lives on for an hour with its name, so the new run raises
ActorAlreadyExistsError. With `--reuse` (get_if_exists=True) it is handed the old, busy actor, and hangs. Right: the
second run ends with 0, as it did before S7001's fix, and does with `--linger-s 10` (the control).
"""

from harness import *

SCRIPT = """
import sys, time
import upwell as ray

@ray.remote
class Collector:
    def ready(self):
        return "ready"
    def loop(self):
        while True:
            time.sleep(0.2)

ray.init(namespace="lab")
collector = Collector.options(name="collector", get_if_exists="--reuse" in sys.argv).remote()
print(ray.get(collector.ready.remote()))
if sys.argv[1] == "first":
    collector.loop.remote()
    raise RuntimeError("a bug")
"""


def wait_for(*words):
    job = cli("submit", *["--linger-s", 10] * CONTROL, f"{DIR}/train.py", *words).strip()
    done = subprocess.run(["timeout", "45", UPWELL, "wait", "--dir", DIR, job], capture_output=True, text=True)
    print(done.returncode, done.stderr[-300:])
    return done.returncode


def main():
    up(1, 2)
    Path(DIR, "train.py").write_text(SCRIPT)
    assert wait_for("first") == 1
    time.sleep(15)
    return differs(wait_for("second", *sys.argv[1:]), 0)


run(main)
