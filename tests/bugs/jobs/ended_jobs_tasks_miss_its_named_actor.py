# Bug S7202: open.
# Symptom: "Failed to look up"
"""ERROR, with no fault. A submitted script makes a named counter, submits a task that looks it up, and ends. The
counter ends with it, and the task raises. It should count. In the control the script waits for its task.
"""

from harness import *

SCRIPT = """
import sys, time
import upwell as ray
ray.init()
@ray.remote(num_cpus=0)
class Counter:
    count = 0
    def add(self):
        self.count += 1
        return self.count
@ray.remote
def count(out):
    time.sleep(3)
    try: got = ray.get(ray.get_actor("counter").add.remote())
    except Exception as e: got = repr(e)
    open(out, "w").write(str(got))
counter = Counter.options(name="counter").remote()
assert ray.get(counter.add.remote()) == 1
ref = count.remote(sys.argv[1])
if sys.argv[2:]:
    ray.get(ref)
"""


def main():
    up()
    script, out = (os.path.join(new_scratch(), name) for name in ("script.py", "out"))
    with open(script, "w") as file:
        file.write(SCRIPT)
    cli("submit", "--wait", script, out, *["control"] * CONTROL)
    assert until(lambda: os.path.exists(out) and os.path.getsize(out), 30)
    with open(out) as file:
        print(f"got {(got := file.read())}, expected 2")
    return got != "2"


run(main)
