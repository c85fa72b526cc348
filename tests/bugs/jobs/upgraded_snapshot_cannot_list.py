# Bug O7600: fixed.
"""A job whose script or actor has a snapshot goes through `down`, an upgrade from 0.3.0 and `up`. The restored
process has the old engine, whose TLS hello says format 38, so the new nodes refuse it. From then on
`ray.util.state`'s listings and `JobSubmissionClient` raise `ConnectionError` in it, for good, and the job fails.
Right: it goes on. The control restarts the cluster with no upgrade.
"""

from tools.operating import *

JOB = f"""
import os, time, ray
from ray.job_submission import JobSubmissionClient
from ray.util import state

@ray.remote(checkpoint="every_call")
class Monitor:
    def count(self):
        return len(state.list_actors())

ray.init()
monitor, client = Monitor.remote(), JobSubmissionClient()
print("before:", ray.get(monitor.count.remote()), len(client.list_jobs()))
began = time.time()
while not os.path.exists("{WORK}/upgraded"):
    time.sleep(0.2)
    ray.savepoint()
    if time.time() > began + 4:
        open("{WORK}/began", "w").close()
for who, ask in ("actor", lambda: ray.get(monitor.count.remote())), ("script", lambda: len(client.list_jobs())):
    try:
        print(who, ask())
    except ConnectionError as error:
        print(who, "raised", str(error).strip().splitlines()[-3:])
"""


def main():
    cluster = FromFourthRelease()
    cluster.up()
    Path("job.py").write_text(JOB)
    cluster.must("submit", "--name", "job", "job.py")
    assert until((WORK / "began").exists)
    cluster.down()
    cluster.install_this_release()
    (WORK / "upgraded").touch()
    cluster.up()
    status, text = cluster.upwell("wait", "job")
    print(status, text)
    return status != 0 or "raised" in text


run(main)
