"""The policy, its value function, and PPO's loss (Schulman and others, 2017)."""

import numpy as np
import torch
from torch import nn

DISCOUNT = 0.99
TRACE_DECAY = 0.95
CLIP = 0.2


def network(inputs, width, outputs, last_gain):
    layers = [nn.Linear(inputs, width), nn.Linear(width, width), nn.Linear(width, outputs)]
    for layer, gain in zip(layers, [2**0.5, 2**0.5, last_gain], strict=True):
        nn.init.orthogonal_(layer.weight, gain)
        nn.init.zeros_(layer.bias)
    return nn.Sequential(layers[0], nn.Tanh(), layers[1], nn.Tanh(), layers[2])


class Moments(nn.Module):
    """The running mean and variance of what it is shown."""

    def __init__(self, *shape):
        super().__init__()
        self.register_buffer("count", torch.tensor(1e-4))
        self.register_buffer("mean", torch.zeros(shape))
        self.register_buffer("variance", torch.ones(shape))

    def add(self, batch):
        share, shift = len(batch) / (self.count + len(batch)), batch.mean(0) - self.mean
        self.variance += share * (batch.var(0, unbiased=False) - self.variance + (1 - share) * shift**2)
        self.mean += share * shift
        self.count += len(batch)

    @property
    def deviation(self):
        return (self.variance + 1e-8).sqrt()


class Agent(nn.Module):
    def __init__(self, observation_size, action_size, width):
        super().__init__()
        self.seen, self.returns = Moments(observation_size), Moments()
        self.actor = network(observation_size, width, action_size, last_gain=0.01)
        self.critic = network(observation_size, width, 1, last_gain=1)
        self.log_deviation = nn.Parameter(torch.full((action_size,), -0.5))

    def scaled(self, observations):
        return ((observations - self.seen.mean) / self.seen.deviation).clamp(-10, 10)

    def policy(self, observations):
        mean = self.actor(self.scaled(observations))
        return torch.distributions.Normal(mean, self.log_deviation.exp(), validate_args=False)

    def value(self, observations):
        return self.critic(self.scaled(observations)).squeeze(-1) * self.returns.deviation + self.returns.mean

    def weights(self):
        return {name: tensor.numpy().copy() for name, tensor in self.state_dict().items()}

    def set_weights(self, weights):
        self.load_state_dict({name: torch.from_numpy(np.array(array)) for name, array in weights.items()})

    @torch.no_grad()
    def advantages(self, batch):
        """Generalised advantage estimates, and returns. Each field of the batch is by time, and then by environment."""
        values, ended = self.value(batch["observations"]), batch["terminated"] | batch["truncated"]
        errors = batch["rewards"] + DISCOUNT * self.value(batch["successors"]) * ~batch["terminated"] - values
        for step in reversed(range(len(errors) - 1)):
            errors[step] += DISCOUNT * TRACE_DECAY * ~ended[step] * errors[step + 1]
        return errors, errors + values

    def loss(self, observations, actions, log_probabilities, advantages, returns):
        ratios = (self.policy(observations).log_prob(actions).sum(-1) - log_probabilities).exp()
        advantages = (advantages - advantages.mean()) / (advantages.std() + 1e-8)
        gain = torch.min(ratios * advantages, ratios.clamp(1 - CLIP, 1 + CLIP) * advantages).mean()
        return 0.5 * ((self.value(observations) - returns) / self.returns.deviation).square().mean() - gain
