# Bug K4: fixed.
"""A jitted function has baked in an attribute that changed later. A recovered actor traces it again with the newer
value. The same call should give the same answer as before."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Policy:
    def __init__(self):
        import jax

        self.temperature = 1.0
        self.scaled = jax.jit(lambda x: x / self.temperature)

    def act(self, x):
        return float(self.scaled(x))

    def anneal(self):
        self.temperature /= 2

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    policy = Policy.remote()
    get([policy.act.remote(8.0), policy.anneal.remote()], 120)
    before = get(policy.act.remote(8.0))
    keep_busy(policy, 6)
    lose("Policy")
    return differs(answer(policy.act.remote(8.0), 60), before)


run(main)
