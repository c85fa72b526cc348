# Bug C1611: fixed.
"""A class loads its weights at first use, and sets a flag that its body does not declare. The next task's argument
reset the weights but left the flag. Every task should find the class whole."""

from tools.projects import *


class Model:
    weights = None
    if CONTROL:
        is_loaded = False

    def predict(self):
        if not getattr(Model, "is_loaded", False):
            Model.weights, Model.is_loaded = 5, True
        return self.weights


def main():
    start(1, 1)
    predict = ray.remote(lambda model: model.predict())
    return differs([get(predict.remote(Model())) for _ in range(3)], [5, 5, 5])


run(main)
