# Bug O422: fixed.
"""Each brief task of a job submits the next, and ends. Whichever `upwell stop` finds has ended by the time it is
cancelled, so the chain goes on. Right: it stops, and so does that of a driver which has gone."""

from tools.commands import *

JOB = """
    import upwell

    @upwell.remote
    def link():
        with upwell.unrecorded(saves=False), open("links", "a") as file:
            file.write("one\\n")
        link.remote()

    link.remote()
"""


def is_stopped_by(*words):
    assert until(lambda: len(lines("links")) > 50)
    status = command("stop", *words, "--dir", DIR, timeout=30)[0]
    count = len(lines("links"))
    time.sleep(1)
    is_still = len(lines("links")) == count
    (WORK / "links").unlink()
    return status == 0 and is_still


def main():
    up()
    job = command("submit", "--dir", DIR, script("job.py", JOB + "    import time; time.sleep(600)\n"))[1].strip()
    if not is_stopped_by(job):
        return differs("a chain that goes on", "none")
    assert command("run", "--dir", DIR, script("chain.py", JOB))[0] == 0
    [program] = [row for row in json.loads(cli("list", "jobs", "--json")) if row["name"] == "chain.py"]
    return differs(is_stopped_by(program["driver"]), True)


run(main)
