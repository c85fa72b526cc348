# Bug O14: fixed.
"""A submitted script runs `upwell submit` and `upwell status`, on a cluster that is not in the usual folder, and whose
key is not installed. They find no cluster. They should use the job's."""

from tools.commands import *

JOB = """
    import json, subprocess, sys

    subprocess.run([sys.argv[1], "submit", "--wait", "inner.py"])
    print(len(json.loads(subprocess.check_output([sys.argv[1], "status", "--json"]))["nodes"]))
"""


def main():
    up(1)
    shutil.rmtree(WORK / "home" / "keys")
    script("inner.py", "print('inner')")
    return differs(command("submit", "--wait", "--dir", DIR, script("job.py", JOB), UPWELL)[1], "inner\n1\n")


run(main)
