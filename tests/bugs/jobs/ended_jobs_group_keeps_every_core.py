# Bug O1124: fixed.
"""A submitted script reserves the cluster in a placement group (not detached), trains, leaves its config (which has
the group's handle) with a detached actor, and ends. The group keeps every core for good, so the next job never
starts. `upwell stop JOB` does not free it, whether it is given while the script runs or after. `put([group]).hex()`
does the same. No group is pending, so this is not M770."""

from tools.operating import *

JOB = """
import time, upwell as ray
from upwell.util.placement_group import placement_group
@ray.remote(num_cpus=0)
class Registry:
    def note(self, config):
        self.config = config
ray.init(ADDRESS)
group = placement_group([{"CPU": 2}] * 3)
ray.get(group.ready())
registry = Registry.options(name="registry", namespace="lab", lifetime="detached", get_if_exists=True).remote()
ray.get(registry.note.remote({"lr": 0.1, "group": group}))
"""


def main():
    cluster = Cluster().up()
    Path("job.py").write_text(JOB.replace("ADDRESS", repr(cluster.address) if CONTROL else ""))
    if CONTROL:
        assert execute(sys.executable, "job.py")[0] == 0
    else:
        cluster.must("wait", job := cluster.must("submit", "job.py"))
        print(cluster.upwell("stop", job))
    print(
        "the next program:",
        got := last_line(cluster.script("print(ray.get(ray.remote(lambda: 'ran').remote()))", seconds=60)),
    )
    return got != "ran"


run(main)
