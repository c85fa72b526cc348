"""A gait's state machine uses an enum, a sentinel, a cycle of legs and a class's tally, and refuses bad commands."""

import enum
import itertools

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same

UNSET = object()


class Phase(enum.Enum):
    STANCE = 0
    SWING = 1


class Gait:
    refusals = 0

    def __init__(self):
        self.phase, self.target = Phase.STANCE, UNSET
        self.legs = itertools.cycle(["left", "right"])

    def command(self, speed):
        if speed % 7 == 0:
            type(self).refusals += 1
            raise ValueError(f"refusal {self.refusals}")
        self.phase = Phase.SWING if self.phase is Phase.STANCE else Phase.STANCE
        self.target = speed if self.target is UNSET else UNSET
        return self.phase.name, next(self.legs), self.target is UNSET, self.refusals


@ray.remote
def attempt(gait, speed):
    try:
        return ray.get(gait.command.remote(speed))
    except ValueError:
        return None


def main(trial):
    gait = ray.remote(Gait).remote()
    replies = trial.drive(lambda i: attempt.remote(gait, i), node_of("Gait"), in_flight=1)
    twin, expected = Gait(), []
    for i in range(len(replies)):
        try:
            expected.append(twin.command(i))
        except ValueError:
            expected.append(None)
    same("replies", replies, expected)


if __name__ == "__main__":
    run(main)
