"""A JAX learner keeps a compiled update, a typed key and a tree of parameters with momentum."""

from typing import NamedTuple

import jax
import jax.numpy as jnp

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


class State(NamedTuple):
    parameters: dict
    momentum: dict


def loss_of(parameters, inputs):
    return jnp.mean((jnp.tanh(inputs @ parameters["w"]) + parameters["b"] - inputs[:, :4]) ** 2)


class Policy:
    def __init__(self, rate):
        self.key = jax.random.key(3)
        parameters = {"w": 0.1 * jax.random.normal(self.key, (8, 4)), "b": jnp.zeros(4)}
        self.state = State(parameters, jax.tree.map(jnp.zeros_like, parameters))

        @jax.jit
        def update(state, key, scale):
            loss, slopes = jax.value_and_grad(loss_of)(state.parameters, scale * jax.random.normal(key, (16, 8)))
            momentum = jax.tree.map(lambda old, new: 0.9 * old + new, state.momentum, slopes)
            return State(
                jax.tree.map(lambda value, step: value - rate * step, state.parameters, momentum), momentum
            ), loss

        self.update = update

    def train(self, scale):
        self.key, key = jax.random.split(self.key)
        self.state, loss = self.update(self.state, key, scale)
        return {"loss": loss, "bias": self.state.parameters["b"]}


def main(trial):
    policy = ray.remote(Policy).remote(0.01)
    told = trial.drive(lambda step: policy.train.remote(1.0 + step % 3), node_of("Policy"), gap=200)
    twin = Policy(0.01)
    same("updates", jax.device_get(told), jax.device_get([twin.train(1.0 + step % 3) for step in range(len(told))]))


if __name__ == "__main__":
    run(main)
