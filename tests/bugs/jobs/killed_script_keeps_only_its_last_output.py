# Bug O17: fixed.
"""A submitted script prints 80 MB, and is then ended with no chance to give a result, as between two attempts. `upwell
wait` shows only the last 64 MB. Right: it shows all."""

from tools.commands import *

JOB = """
    import pathlib, time, upwell

    for number in range(80):
        print(f"{number:02}" * (1 << 19))
    time.sleep(3)
    pathlib.Path("printed").touch()
    time.sleep(600)
"""


def main():
    up()
    job = command("submit", "--dir", DIR, script("job.py", JOB))[1].strip()
    assert until((WORK / "printed").exists, 90)
    [host] = json.loads(cli("list", "actors", "--json"))
    cli("stop", job if CONTROL else host["id"])
    printed = command("wait", job, "--dir", DIR)[1].split()
    return differs([line[:2] for line in printed if len(line) == 1 << 20], [f"{number:02}" for number in range(80)])


run(main)
