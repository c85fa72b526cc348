"""An actor publishes each policy in a new folder, points a link at it, and removes the one before."""

import json
import os
import shutil

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import compute
from chaos.ordinary.trial import run, same


@ray.remote
class Publisher:
    def __init__(self, root):
        self.root = root

    def publish(self, version):
        folder, latest = self.root / f"v{version}", self.root / "latest"
        folder.mkdir()
        (folder / "policy.json").write_text(json.dumps(version))
        before = None
        if latest.is_symlink():
            before, old = json.loads((latest / "policy.json").read_text()), latest.resolve()
            latest.unlink()
            shutil.rmtree(old)
        latest.symlink_to(folder)
        compute(0.02)
        return before


def main(trial):
    told = trial.drive(Publisher.remote(trial.folder).publish.remote, node_of("Publisher"), worker_of("Publisher"))
    same("predecessors", told, [None, *range(len(told) - 1)])
    same("files", sorted(os.listdir(trial.folder)), ["latest", f"v{len(told) - 1}"])
    assert (trial.folder / "latest/policy.json").read_text() == str(len(told) - 1)


if __name__ == "__main__":
    run(main)
