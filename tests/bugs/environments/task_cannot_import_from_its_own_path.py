# Bug G1702: fixed.
"""A script has imported one experiment's `config`. Each task puts its own experiment's folder first on the path, and
imports `config` afresh. All got the script's. Each should get its own."""

from tools.projects import *

SCRIPT = """
    import os, sys
    import upwell as ray

    def load(folder):
        sys.path.insert(0, folder)
        sys.modules.pop("config", None)
        import config
        sys.path.pop(0)
        return config.NAME

    a, b = map(os.path.abspath, "ab")
    if sys.argv[1] == "False":
        load(a)
    print(*[ray.get(ray.remote(load).remote(it)) for it in (a, b)])
"""


def main():
    os.environ["UPWELL_ADDRESS"] = up()
    configs = {"config.py": "NAME = 'default'", "a/config.py": "NAME = 'a'", "b/config.py": "NAME = 'b'"}
    folder, commands = project(configs | {"main.py": SCRIPT}), [[sys.executable], [UPWELL, "submit", "--wait"]]
    got = [subprocess.check_output([*it, "main.py", str(CONTROL)], cwd=folder, text=True).strip() for it in commands]
    return differs(got, ["a b", "a b"])


run(main)
