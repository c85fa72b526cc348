# Bug O1124: fixed.
"""In a submitted script, a task reserves a named placement group, and the script looks it up by name a little later.
It has gone, while the program still runs. The same script is right under `upwell submit --wait` (`--control`)."""

from tools.operating import *

JOB = """
import time, upwell as ray
from upwell.util.placement_group import placement_group, get_placement_group
@ray.remote(num_cpus=0)
def reserve():
    ray.get(placement_group([{"CPU": 1}], name="learners").ready())
ray.init()
time.sleep(1)
ray.get(reserve.remote())
time.sleep(4)
print(get_placement_group("learners").bundle_specs)
"""


def main():
    cluster = Cluster().up()
    Path("job.py").write_text(JOB)
    status, text = (
        cluster.upwell("submit", "--wait", "job.py")
        if CONTROL
        else cluster.upwell("wait", cluster.must("submit", "job.py"))
    )
    print(status, last_line(text))
    return status != 0


run(main)
