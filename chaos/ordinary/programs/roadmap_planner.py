"""A planner grows a roadmap in NetworkX with a k-d tree and Sobol points, and answers queries on it."""

import networkx as nx
import numpy as np
from scipy.spatial import KDTree
from scipy.stats import qmc

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


class Roadmap:
    def __init__(self):
        self.sampler = qmc.Sobol(2, seed=2)
        self.points = self.sampler.random(4)
        self.tree, self.graph = KDTree(self.points), nx.path_graph([f"q{i}" for i in range(4)])

    def grow(self):
        point, name = self.sampler.random(1)[0], f"q{len(self.points)}"
        for distance, index in zip(*self.tree.query(point, k=3), strict=True):
            self.graph.add_edge(name, f"q{index}", weight=distance)
        self.points = np.vstack([self.points, point])
        self.tree = KDTree(self.points)
        return nx.astar_path(self.graph, "q0", name), sorted(nx.descendants_at_distance(self.graph, name, 2))


def main(trial):
    roadmap = ray.remote(Roadmap).remote()
    paths = trial.drive(lambda _: roadmap.grow.remote(), node_of("Roadmap"), gap=250)
    twin = Roadmap()
    same("paths", paths, [twin.grow() for _ in paths])


if __name__ == "__main__":
    run(main)
