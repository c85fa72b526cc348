# Bug X1: fixed.
"""A driver is started from /tmp, where its own `import` does not look. Its task tries an optional library, and a
worker takes another user's /tmp/fastjson.py for it. The task should fall back, as the same function does in the
driver."""

from tools.strangers import *

PROGRAM = """
    import sys
    import upwell as ray

    def parser():
        try:
            import fastjson as json
        except ImportError:
            import json
        return json.__name__

    ray.init(sys.argv[1])
    print(parser(), ray.get(ray.remote(parser).remote(), timeout=20))
"""


def main():
    address = up(1, 1)
    as_stranger((SHARED / "fastjson.py").write_text, "print('this could have been anything')")
    _, said = finish(launch(sys.executable, script("parse.py", PROGRAM), address, cwd=WORK if CONTROL else SHARED))
    print(f"the driver and the task imported {said.splitlines()}, expected ['json json']")
    return "json json" not in said.splitlines()


run(main)
