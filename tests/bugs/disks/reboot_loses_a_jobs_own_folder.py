# Bug F7032: fixed.
"""LOST files and an ERROR that ends a job, after one ordinary fault. A job with `--working-dir` makes `runs/` by a
relative path, as Hydra and TensorBoard do by default. The machine restarts: `down`, then /tmp is emptied as Ubuntu
does at boot, then `up`. Seen: the job's copy is unpacked again without `runs/`, and its next write raises
`FileNotFoundError`. So it is for a script and for an actor. Right: it goes on with all its lines. It does if the
work moves to another machine, if /tmp is a new tmpfs, or if the folder is /tmp/runs. The control leaves /tmp as it
is.
"""

from tools.job_projects import *

TRAIN = """
    import os, time

    os.makedirs("runs")
    for step in range(60):
        for log in "runs/log", "$OUT/steps":
            with open(log, "a") as file:
                print(step, file=file)
        time.sleep(0.1)
    print("lines:", len(open("runs/log").readlines()))
"""


def main():
    os.mkdir(temporary := f"{DIR}.tmp")
    try:
        subprocess.run(["mount", "--bind", temporary, "/tmp"], check=True)  # In this case's own namespace.
        begin(train=TRAIN)
        submit("run")
        assert until(lambda: len(lines("steps")) > 20)
        cli("down")
        for name in () if CONTROL else os.listdir(temporary):
            shutil.rmtree(f"{temporary}/{name}")
        up()
        return "lines: 60" not in command("wait", "run")[1]
    finally:
        shutil.rmtree(temporary, ignore_errors=True)


run(main)
