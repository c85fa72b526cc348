"""A designer edits a robot's XML file again and again, and has MuJoCo load each version."""

import time
from xml.etree import ElementTree

import mujoco

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same

ROBOT = '<mujoco><worldbody><body><freejoint/><geom size="0.1" mass="1"/></body></worldbody></mujoco>'


@ray.remote
def design(path, ledger):
    for _ in range(100):
        tree = ElementTree.parse(path)
        geom = tree.find(".//geom")
        geom.set("mass", str(int(geom.get("mass")) + 1))
        tree.write(f"{path}.new")
        path.with_name(f"{path.name}.new").replace(path)
        model = mujoco.MjModel.from_xml_path(str(path))
        time.sleep(0.1)
        ray.get(ledger.add.remote(round(model.body_mass[1])))


def main(trial):
    ledger, path = Ledger.remote(), trial.folder / "robot.xml"
    path.write_text(ROBOT)
    trial.finish(design.remote(path, ledger), ledger.size, node_of("design"), worker_of("design"))
    same("masses", trial.get(ledger.read.remote()), range(2, 102))


if __name__ == "__main__":
    run(main)
