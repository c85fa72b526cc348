"""The actors and the task. None has any code for failures."""

import asyncio
import os

import gymnasium
import numpy as np
import ray
import torch
from model import Agent
from ray.util.metrics import Counter, Histogram


def new_agent(settings):
    env = gymnasium.make(settings.env)
    return Agent(env.observation_space.shape[0], env.action_space.shape[0], settings.width)


@ray.remote(num_cpus=1)
class InferenceServer:
    """Answers all the simulators that are waiting with one pass through the policy."""

    def __init__(self, settings, weights):
        torch.set_num_threads(1)
        torch.manual_seed(settings.seed)
        self.agent, self.max_wait_s, self.full = new_agent(settings), settings.batch_wait_ms / 1e3, settings.simulators
        self.waiting, self.timer = [], None
        self.agent.set_weights(weights)
        self.version = 0

    async def set_weights(self, weights, version):
        self.agent.set_weights(weights)
        self.version = version

    async def act(self, observations):
        loop = asyncio.get_running_loop()
        self.waiting.append((observations, answer := loop.create_future()))
        if len(self.waiting) == 1:
            self.timer = loop.call_later(self.max_wait_s, self._answer)
        if len(self.waiting) == self.full:
            self._answer()
        return await answer

    @torch.no_grad()
    def _answer(self):
        self.timer.cancel()
        waiting, self.waiting = self.waiting, []
        policy = self.agent.policy(torch.from_numpy(np.stack([observations for observations, _ in waiting])))
        actions = policy.sample()
        for (_, answer), *its in zip(waiting, actions.numpy(), policy.log_prob(actions).sum(-1).numpy(), strict=True):
            answer.set_result((*its, self.version))


@ray.remote(num_cpus=1)
class Simulator:
    def __init__(self, settings, number, server):
        self.number, self.server, self.horizon, self.fragments = number, server, settings.horizon, 0
        self.envs = [gymnasium.make(settings.env) for _ in range(settings.envs)]
        seeds = np.random.SeedSequence([settings.seed, number]).generate_state(settings.envs).tolist()
        self.observations = np.float32([env.reset(seed=seed)[0] for env, seed in zip(self.envs, seeds, strict=True)])
        self.scores = np.zeros(settings.envs)
        self.steps = Counter("env_steps", "Steps of all environments", tag_keys=("simulator",))
        self.steps.set_default_tags({"simulator": str(number)})

    def rollout(self):
        """Goes on from where the last left off."""
        rows, scores, versions = [], [], []
        for _ in range(self.horizon):
            actions, log_probabilities, version = ray.get(self.server.act.remote(self.observations))
            space = self.envs[0].action_space
            steps = [env.step(it.clip(space.low, space.high)) for env, it in zip(self.envs, actions, strict=True)]
            successors, rewards, terminated, truncated, _ = map(np.array, zip(*steps, strict=True))
            successors, rewards = np.float32(successors), np.float32(rewards)
            rows.append((self.observations, actions, log_probabilities, rewards, successors, terminated, truncated))
            versions.append(version)
            self.observations, self.scores = successors.copy(), self.scores + rewards
            for index in np.flatnonzero(terminated | truncated):
                scores.append(self.scores[index])
                self.observations[index], self.scores[index] = self.envs[index].reset()[0], 0
        self.fragments += 1
        self.steps.inc(self.horizon * len(self.envs))
        names = "observations", "actions", "log_probabilities", "rewards", "successors", "terminated", "truncated"
        steps = dict(zip(names, map(np.stack, zip(*rows, strict=True)), strict=True))
        return {"id": (self.number, self.fragments), "steps": steps, "scores": scores, "version": np.mean(versions)}


@ray.remote(num_cpus=1)
class Learner:
    def __init__(self, settings):
        torch.set_num_threads(1)
        torch.manual_seed(settings.seed)
        self.settings, self.agent = settings, new_agent(settings)
        self.optimizer = torch.optim.Adam(self.agent.parameters(), lr=settings.lr, eps=1e-5)
        self.updates, self.samples, self.learnt = 0, 0, []
        self.lag = Histogram("policy_lag", "How many updates old a fragment's policy was", boundaries=[1, 2, 4, 8])

    def weights(self):
        return self.agent.weights()

    def update(self, *fragments):
        parts = [fragment["steps"] for fragment in fragments]
        batch = {name: torch.from_numpy(np.concatenate([part[name] for part in parts], axis=1)) for name in parts[0]}
        columns = [batch[name] for name in ("observations", "actions", "log_probabilities")]
        columns = [column.flatten(0, 1) for column in (*columns, *self.agent.advantages(batch))]
        self.agent.returns.add(columns[-1])
        losses = []
        for _ in range(self.settings.epochs):
            for rows in torch.randperm(len(columns[0])).split(self.settings.minibatch):
                self.optimizer.zero_grad()
                (loss := self.agent.loss(*(column[rows] for column in columns))).backward()
                torch.nn.utils.clip_grad_norm_(self.agent.parameters(), 0.5)
                self.optimizer.step()
                losses.append(loss.item())
        self.agent.seen.add(columns[0])
        lags = [self.updates - fragment["version"] for fragment in fragments]
        for lag in lags:
            self.lag.observe(lag)
        self.updates, self.samples = self.updates + 1, self.samples + len(columns[0])
        self.learnt += [fragment["id"] for fragment in fragments]
        scores = [score for fragment in fragments for score in fragment["scores"]]
        figures = {"loss": np.mean(losses), "lag": np.mean(lags), "reward": batch["rewards"].mean().item()}
        return self.samples, figures | ({"score": np.mean(scores)} if scores else {})

    def save(self, folder):
        path = os.path.join(folder, f"checkpoint-{self.updates:06}.pt")
        state = {"agent": self.agent.state_dict(), "optimizer": self.optimizer.state_dict(), "learnt": self.learnt}
        torch.save(state, f"{path}.partial")
        os.replace(f"{path}.partial", path)
        print(f"saved {path}")


@ray.remote(num_cpus=1)
@torch.no_grad()
def evaluate(settings, weights):
    """The mean score of the policy, without its noise."""
    torch.set_num_threads(1)
    agent, env, total = new_agent(settings), gymnasium.make(settings.env), 0.0
    agent.set_weights(weights)
    for episode in range(settings.episodes):
        (observation, _), is_over = env.reset(seed=episode), False
        while not is_over:
            action = agent.policy(torch.from_numpy(np.float32(observation))).mean.numpy()
            observation, reward, *endings, _ = env.step(action.clip(env.action_space.low, env.action_space.high))
            total, is_over = total + reward, any(endings)
    return total / settings.episodes
