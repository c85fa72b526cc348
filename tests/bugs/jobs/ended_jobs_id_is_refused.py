# Bug O4351: fixed.
"""A submitted script fails. `upwell list jobs` shows it as `ended`, with an ID that `upwell wait` refuses. It should be
listed as failed, and its ID should give its traceback and its status."""

from tools.commands import *


def main():
    up()
    job = cli("submit", script("train.py", "raise ValueError('the reward is NaN')")).strip()
    command("wait", "--dir", DIR, job)
    [row] = [row for row in json.loads(cli("list", "jobs", "--json")) if row["name"] == "train.py"]
    status, _, said = command("wait", "--dir", DIR, job if CONTROL else row["id"])
    return differs((row["state"], status, "the reward is NaN" in said), ("failed", 1, True))


run(main)
