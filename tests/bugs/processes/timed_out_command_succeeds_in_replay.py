# Bug F4: fixed.
"""A task runs a solver with a time limit for each problem, and tells an actor how it went. One run times out. That
is not recorded, so the replay is given the next problem's answer in its place. Right: the actor hears of each
problem once, and of none wrongly."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def solve_all(problems, ledger):
    for i in range(6):
        try:
            answer = subprocess.check_output(["sh", problems / f"{i}.sh"], timeout=2, text=True).strip()
        except subprocess.TimeoutExpired:
            answer = None
        ray.get(ledger.add.remote((i, answer)))
        if i == 4:
            pause()


def main():
    start()
    problems = folder("problems")
    for i in range(6):
        (problems / f"{i}.sh").write_text(f"echo answer {i}")
    (problems / "1.sh").write_text(
        f"mkdir {problems}/warm 2>/dev/null && exec sleep 10; echo answer 1"
    )  # Slow the first time.
    ledger = Ledger.remote()
    job = solve_all.remote(problems, ledger)
    pause.kill_node()
    got = outcome(job) or [f"{i}:{(answer or 'answer 1')[-1]}" for i, answer in get(ledger.read.remote())]
    return differs("problem:answer", got, [f"{i}:{i}" for i in range(6)])


run(main)
