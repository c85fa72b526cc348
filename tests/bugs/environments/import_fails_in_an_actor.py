# Bug K7: fixed.
"""With no fault, `import Box2D` raises AttributeError in an actor. The engine looks through a library's globals
as it is imported, and one of SWIG's types has no `__module__`. The import should work."""

from harness import *
from tools.checkpoints import *

module(
    "wrapped",
    """
    class Bare(type):
        @property
        def __module__(cls):
            raise AttributeError("__module__")

    cvar = Bare("swigvarlink", (), {})()
    GRAVITY = 9
    """,
)


@ray.remote
class World:
    def gravity(self):
        import wrapped

        return wrapped.GRAVITY


def main():
    start()
    return differs(answer(World.remote().gravity.remote()), 9)


run(main)
