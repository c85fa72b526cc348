"""A JAX sampler takes its key from the system's entropy, and advances its chain with a compiled scan."""

import secrets

import jax
import jax.numpy as jnp
import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


def advance(position, key):
    def step(x, noise):
        return x - 0.01 * jax.grad(lambda y: jnp.sum(y**4))(x) + 0.1 * noise, None

    return jax.lax.scan(step, position, jax.random.normal(key, (10, 3)))[0]


@ray.remote
class Chain:
    def __init__(self):
        self.key = jax.random.PRNGKey(secrets.randbits(31))
        self.advance = jax.jit(advance)
        self.samples = [jnp.zeros(3)]

    def draw(self):
        self.key, key = jax.random.split(self.key)
        self.samples.append(self.advance(self.samples[-1], key))
        return self.samples[-1]

    def history(self):
        return np.array(self.samples[1:])


def main(trial):
    chain = Chain.remote()
    replies = trial.drive(lambda _: chain.draw.remote(), node_of("Chain"))
    same("samples", trial.get(chain.history.remote()), map(np.asarray, replies))


if __name__ == "__main__":
    run(main)
