"""Three ways to bring back an actor that holds an `MjSpec`: a replay, a snapshot, or an overlay.

    python -m benchmarks.overlay [--seconds 15]

An overlay runs the constructor again, and lays the attributes that pickle over what it has made. That is right only if
nothing but the constructor touches the others. `blind` is an overlay that does not ask.
"""

import argparse
import inspect
import pickle
import time
import types

import upwell

from .simulators import near
from .training import clusters

XML = "<mujoco><worldbody><body><joint axis='0 1 0'/><geom size='.1' pos='.5 0 0'/></body></worldbody></mujoco>"


class KeepsItsSpec:
    def __init__(self):
        import mujoco

        self.spec = mujoco.MjSpec.from_string(XML)
        self.model = self.spec.compile()
        self.data = mujoco.MjData(self.model)

    def step(self) -> float:
        import mujoco

        mujoco.mj_step(self.model, self.data, 2000)
        return float(self.data.qpos[0])


class ChangesItsSpec(KeepsItsSpec):
    def step(self) -> float:
        self.spec.geoms[0].pos[0] *= 1.0001
        self.model, self.data = self.spec.recompile(self.model, self.data)
        return super().step()


def _pickles(value: object) -> bool:
    try:
        return bool(pickle.dumps(value))
    except Exception:
        return False


def _names(code: types.CodeType) -> set[str]:
    return {*code.co_names}.union(*(_names(it) for it in code.co_consts if isinstance(it, types.CodeType)))


def overlaid(cls: type, *, is_blind: bool) -> type:
    methods = [it for base in cls.__mro__ for it in vars(base).values() if inspect.isfunction(it)]
    touched = set().union(*(_names(it.__code__) for it in methods if it.__name__ != "__init__"))

    def save(self):
        kept = {name: value for name, value in vars(self).items() if _pickles(value)}
        if not is_blind and (lost := touched & (vars(self).keys() - kept.keys())):
            raise pickle.PicklingError(f"a method uses {min(lost)}")
        return kept

    def restore(self, kept):
        self.__init__()
        vars(self).update(kept)

    return type(cls.__name__, (cls,), {"__upwell_save__": save, "__upwell_restore__": restore})


def trial(cls: type, design: str, seconds: float) -> str:
    cluster = clusters.UpwellCluster(3, 1, "disk")
    try:
        upwell.init(cluster.address)
        home = next(node for node in cluster.nodes() if node.id != upwell.get_runtime_context().get_node_id())
        hosted = overlaid(cls, is_blind=design == "blind") if design in ("overlay", "blind") else cls
        actor = near(home.id, hosted, 1).options(checkpoint="auto" if design == "snapshot" else "pickle").remote()
        twin, began_s = cls(), time.monotonic()
        while time.monotonic() - began_s < seconds:
            steps = [actor.step.remote() for _ in range(20)]
            assert [twin.step() for _ in steps] == upwell.get(steps)
        clusters.kill(home)
        began_s = time.monotonic()
        try:
            verdict = "exact" if upwell.get(actor.step.remote()) == twin.step() else "WRONG, silently"
        except upwell.exceptions.RayError:
            verdict = "WRONG, with an error"
        return f"{time.monotonic() - began_s:5.2f} s  {verdict}"
    finally:
        upwell.shutdown()
        cluster.close(keep_logs=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seconds", type=float, default=15)
    seconds = parser.parse_args().seconds
    for cls in KeepsItsSpec, ChangesItsSpec:
        for design in "replay", "overlay", "blind", "snapshot":
            print(f"{cls.__name__:15} {design:9} {trial(cls, design, seconds)}", flush=True)


if __name__ == "__main__":
    main()
