"""A task seeds JAX from the clock, has a population scored by child tasks, and reports each new mean."""

import time

import jax
import jax.numpy as jnp
import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def fitness(population):
    time.sleep(0.05)
    return jax.vmap(lambda member: -jnp.sum((member - 1) ** 2))(population)


@ray.remote
def optimise(ledger):
    key, mean, means = jax.random.PRNGKey(time.time_ns() % 2**31), jnp.zeros(10), []
    for _ in range(150):
        key, draw = jax.random.split(key)
        noise = jax.random.normal(draw, (16, 10))
        scores = jnp.concatenate(ray.get([fitness.remote(mean + 0.1 * half) for half in jnp.split(noise, 2)]))
        mean += 0.01 * (scores - scores.mean()) @ noise
        means.append(np.asarray(mean))
        ray.get(ledger.add.remote({"mean": mean, "best": scores.max()}))
    return means


def main(trial):
    ledger = Ledger.remote()
    means = trial.finish(optimise.remote(ledger), ledger.size, node_of("optimise"), gap=30)
    same("means", [np.asarray(entry["mean"]) for entry in trial.get(ledger.read.remote())], means)


if __name__ == "__main__":
    run(main)
