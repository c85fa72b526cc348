"""A task walks sets of strings, enums and frozen data classes, and has an actor evaluate each member."""

import enum
import time
from dataclasses import dataclass

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


class Gripper(enum.Enum):
    PARALLEL = 1
    SUCTION = 2


@dataclass(frozen=True)
class Scene:
    room: str
    gripper: Gripper
    clutter: int | None


@ray.remote
def evaluate(results, rooms, skipped):
    scenes = {Scene(room, gripper, clutter) for room in rooms - skipped for gripper in Gripper for clutter in (None, 5)}
    for scene in scenes:
        ray.get(results.add.remote(f"{scene.room} {scene.gripper.name} {scene.clutter}"))
        time.sleep(0.08)
    return len(scenes)


def main(trial):
    results, rooms = Ledger.remote(), {f"room-{number}" for number in range(32)}
    count = trial.finish(evaluate.remote(results, rooms, {"room-3", "room-4"}), results.size, node_of("evaluate"))
    evaluated = trial.get(results.read.remote())
    same("scenes", sorted(evaluated), sorted(set(evaluated)))
    assert len(evaluated) == count == 120


if __name__ == "__main__":
    run(main)
