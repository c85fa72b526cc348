# Bug K1409: fixed.
"""An actor with pickles raises an episode's limit in Gymnasium's registry. After its node's death the limit was back at
500."""

from tools.shared_folder import *


@ray.remote(checkpoint="pickle")
class Curriculum:
    def lengthen(self, steps):
        import gymnasium

        gymnasium.spec("CartPole-v1").max_episode_steps = steps

    def work(self):
        return sum(range(3_000_000))

    def limit(self):
        import gymnasium

        return gymnasium.make("CartPole-v1").spec.max_episode_steps


def main():
    _, doomed, _ = cluster()
    curriculum = on(doomed, Curriculum).remote()
    get(curriculum.lengthen.remote(2000))
    assert get(curriculum.limit.remote()) == 2000
    keep_busy([curriculum], 4)
    kill(doomed)
    return differs(answer(curriculum.limit.remote()), 2000)


run(main)
