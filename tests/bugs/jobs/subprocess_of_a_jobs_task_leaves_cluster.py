# Bug O14: fixed.
"""A task of a submitted job starts `python trial.py`, whose `init()` starts a private node without a word. It should
use the job's cluster."""

from tools.commands import *

SWEEP = """
    import subprocess, sys, upwell

    @upwell.remote
    def trial():
        code = "import upwell as u; u.init(); print(len(u.nodes()))"
        return int(subprocess.check_output([sys.executable, "-c", code]))

    variables = {"UPWELL_ADDRESS": "local"}
    print(*upwell.get([trial.remote(), trial.options(runtime_env={"env_vars": variables}).remote()]))
"""


def main():
    if CONTROL:
        os.environ["UPWELL_ADDRESS"] = "auto"
    up(2, 1)
    return differs(command("submit", "--wait", "--dir", DIR, script("sweep.py", SWEEP))[1], "2 1\n")


run(main)
