# Bug C2457: fixed.
"""An actor of 0.1 is upgraded to 0.2.0, where it counts in a class attribute, and is given instances of that class.
0.2.0 keeps its count, and so must the replay after the next upgrade."""

from tools.operating import *

CODE = """
class Config:
    count = 0

@ray.remote
class Trainer:
    def configure(self):
        return Config()
    def train(self, config):
        Config.count += 1
    def count(self):
        return Config.count

ray.get(Trainer.options(name="trainer", lifetime="detached").remote().count.remote())
"""
USE = """
trainer = ray.get_actor("trainer")
config = ray.get(trainer.configure.remote())
ray.get([trainer.train.remote(config) for _ in range(3)])
print("trained")
"""
COUNT = "print(ray.get(ray.get_actor('trainer').count.remote()))"


def main():
    cluster = FromSecondRelease().up("--nodes", 1, "--cpus", 2)
    cluster.script(CODE)
    cluster.down()
    shutil.rmtree(cluster.site / "upwell")
    wheels = CHECKOUT / "build/released/third" / sys.implementation.cache_tag
    zipfile.ZipFile(next(wheels.glob("wheel/*.whl"))).extractall(cluster.site)
    cluster.up()
    assert last_line(cluster.script(USE, 90)) == "trained"
    cluster.upgrade()
    return differs(last_line(cluster.script(COUNT, 90)), "3")


run(main)
