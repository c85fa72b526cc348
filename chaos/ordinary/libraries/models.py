"""Learners, solvers and simulators."""

import time

import numpy as np

from chaos.ordinary.libraries.workload import Unrepeatable, Workload


def _batch(number: int) -> tuple[np.ndarray, np.ndarray]:
    features = np.random.default_rng(number).normal(size=(60, 4)).astype("f4")
    return features, features.sum(1)


class TorchTraining(Workload):
    def set_up(self) -> None:
        import torch

        torch.manual_seed(0)
        self.model = torch.nn.Sequential(torch.nn.Linear(8, 32), torch.nn.Dropout(), torch.nn.Linear(32, 1))
        self.optimiser = torch.optim.Adam(self.model.parameters())
        self.saved = []

    def step(self, number: int) -> object:
        import torch

        self.optimiser.zero_grad()
        loss = self.model(torch.randn(16, 8)).square().mean()
        loss.backward()
        self.optimiser.step()
        if number % 5 == 0:
            self.saved.append(self.local / f"{number}.pt")
            torch.save(self.model.state_dict(), self.saved[-1])
        return loss.item()

    def finish(self) -> object:
        import torch

        return [torch.load(path)["0.bias"].sum().item() for path in self.saved]


class UnseededHopper(Unrepeatable):
    def set_up(self) -> None:
        import gymnasium

        self.hopper, self.returns = gymnasium.wrappers.Autoreset(gymnasium.make("Hopper-v5")), []
        self.hopper.reset()

    def step(self, number: int) -> object:
        self.returns.append(sum(self.hopper.step(self.hopper.action_space.sample())[1] for _ in range(10)))
        return self.returns[-1]

    def finish(self) -> object:
        return self.returns


class ReloadedRegressor(Workload):
    def set_up(self) -> None:
        import joblib
        from sklearn.linear_model import SGDRegressor

        joblib.dump(SGDRegressor(random_state=0), self.local / "model.pkl")

    def step(self, number: int) -> object:
        import joblib

        model = joblib.load(self.local / "model.pkl").partial_fit(*_batch(number))
        joblib.dump(model, self.local / "model.pkl")
        return model.coef_.tolist()

    def finish(self) -> object:
        return [path.name for path in self.local.iterdir()]


class XgBoostRounds(Workload):
    def step(self, number: int) -> object:
        import xgboost

        path = self.shared / "model.ubj"
        settings, batch = {"max_depth": 2, "nthread": 2}, xgboost.DMatrix(*_batch(number))
        model = xgboost.train(settings, batch, 1, xgb_model=path if path.exists() else None)
        model.save_model(path)
        return model.num_boosted_rounds(), float(model.predict(batch)[0])

    def finish(self) -> object:
        return self.step(0)


class LightGbmRounds(Workload):
    def set_up(self) -> None:
        import lightgbm

        settings = {"verbose": -1, "min_data_in_leaf": 2, "num_threads": 2, "deterministic": True}
        self.model = lightgbm.Booster(settings, lightgbm.Dataset(*_batch(0), params=settings))

    def step(self, number: int) -> object:
        self.model.update()
        self.model.save_model(self.local / "model.txt")
        return self.model.predict(_batch(1)[0])[0]

    def finish(self) -> object:
        import lightgbm

        return lightgbm.Booster(model_file=self.local / "model.txt").num_trees()


class FaissMemory(Workload):
    def set_up(self) -> None:
        import faiss

        faiss.write_index(faiss.IndexFlatL2(4), str(self.shared / "memory.index"))

    def step(self, number: int) -> object:
        import faiss

        index = faiss.read_index(str(self.shared / "memory.index"))
        index.add(_batch(number)[0])
        faiss.write_index(index, str(self.shared / "memory.index"))
        return index.ntotal, index.search(np.zeros((1, 4), "f4"), 1)[1].item()

    def finish(self) -> object:
        return self.step(0)


class NumbaWalk(Unrepeatable):
    def set_up(self) -> None:
        import numba

        self.walk, self.places = numba.njit(lambda place: place + np.random.normal()), [0.0]

    def step(self, number: int) -> object:
        self.places.append(self.walk(self.places[-1]))
        return self.places[-1]

    def finish(self) -> object:
        return self.places[1:]


class TimedSolver(Unrepeatable):
    def set_up(self) -> None:
        import casadi

        place, goal = casadi.SX.sym("place"), casadi.SX.sym("goal")
        quiet = {"ipopt.print_level": 0, "ipopt.sb": "yes", "print_time": False, "record_time": True}
        self.solver = casadi.nlpsol("plan", "ipopt", {"x": place, "p": goal, "f": (place - goal) ** 4}, quiet)
        self.plans = []

    def step(self, number: int) -> object:
        plan = float(self.solver(x0=0, p=time.time() % 1)["x"])
        self.plans.append((plan, self.solver.stats()["t_wall_total"], self.solver.stats()["t_proc_total"]))
        return self.plans[-1]

    def finish(self) -> object:
        return self.plans


class FallingBalls(Unrepeatable):
    def set_up(self) -> None:
        import pymunk

        self.space, self.balls, self.heights = pymunk.Space(threaded=True), set(), []
        self.space.threads, self.space.gravity = 2, (0, -10)
        self.space.add(pymunk.Segment(self.space.static_body, (-99, 0), (99, 0), 1))

    def step(self, number: int) -> object:
        import pymunk

        ball = pymunk.Body(1, 1)
        ball.position = np.random.random(), 3
        self.space.add(ball, pymunk.Circle(ball, 1))
        self.balls.add(ball)
        self.space.step(0.05)
        self.heights.append([ball.position.y for ball in self.balls][:3])
        return self.heights[-1]

    def finish(self) -> object:
        return self.heights
