# Bug F3: fixed.
"""An actor's call makes a folder for a new version, and saves a file in it under a random name. Its worker dies
before it answers. The re-run raises FileExistsError. Right: it answers, and the folder holds that one file, as when
the whole node dies."""

from harness import *
from tools.pauses import *

import uuid

pause = Pause(DIR)


@ray.remote
class Publisher:
    def publish(self, version):
        version.mkdir()
        name = f"{uuid.uuid4()}.json"
        (version / name).write_text("{}")
        pause()
        return [name]


def main():
    start()
    version = folder("policies") / "v1"
    publisher = Publisher.remote()
    reply = publisher.publish.remote(version)
    pause.kill_worker()
    return differs("reply", outcome(reply), os.listdir(version))


run(main)
