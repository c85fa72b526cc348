# Bug G1702: fixed.
"""A submitted script reloads a module of its `working_dir`, loads a namesake by its path, hides a module that it has
imported, or takes its folder off the path. Its tasks ran other code than it did, or found none."""

from tools.projects import *

HEAD = """
import importlib.util, sys
from pathlib import Path
import upwell as ray

here = Path(__file__).parent

@ray.remote
def call(function):
    return function()
"""
TAIL = """
try:
    print(policy.version(), ray.get(call.remote(policy.version)))
except ray.exceptions.RayError as error:
    print(policy.version(), type(error).__name__)
"""
SCRIPTS = {
    "reload": """
ray.init(runtime_env={"working_dir": "."})
import policy
ray.get(call.remote(policy.version))
Path(policy.__file__).write_text("def version(): return 'right'")
importlib.reload(policy)
""",
    "by_path": """
import policy
ray.get(call.remote(policy.version))
spec = importlib.util.spec_from_file_location("policy", here / "new" / "policy.py")
policy = sys.modules["policy"] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(policy)
""",
    "shadow": """
sys.path.insert(0, str(here / "new"))
import policy
sys.path.insert(0, str(here / "vendor"))
""",
    "popped": """
sys.path.insert(0, str(here / "new"))
import plugin as policy
sys.path.pop(0)
""",
}


def main():
    os.environ["UPWELL_ADDRESS"] = up()
    command, got = [sys.executable] if CONTROL else [UPWELL, "submit", "--dir", DIR, "--wait"], {}
    versions = {"policy.py": "old", "new/policy.py": "right", "new/plugin.py": "right", "vendor/policy.py": "vendors"}
    for name, text in SCRIPTS.items():
        files = {file: f"def version(): return {it!r}" for file, it in versions.items()}
        folder = project(files | {"main.py": HEAD + text + TAIL})
        got[name] = subprocess.run([*command, "main.py"], cwd=folder, capture_output=True, text=True).stdout.strip()
    return differs(got, dict.fromkeys(SCRIPTS, "right right"))


run(main)
