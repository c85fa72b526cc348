# Bug O7060: fixed.
"""As `resumed_job_dies_of_its_old_tmpdir`, but the script keeps a table in a `TemporaryDirectory`, and is replayed.
The second job has the same machine and another `TMPDIR`. It takes one ordinary fault, the end of an allocation.
Seen: `FileNotFoundError` for the table. The job has failed, and its data is removed. A `NamedTemporaryFile` that was
open fails as it is closed. Right: "done 1 2 3". In the control both jobs have one `TMPDIR`, which is emptied between
them.
"""

from tools.lab_software import *

TRAIN = """
    import pathlib, tempfile, time
    import ray

    square = ray.remote(lambda n: n * n)
    with tempfile.TemporaryDirectory() as folder:
        (table := pathlib.Path(folder, "table")).write_text("1 2 3")
        for step in range(20):
            ray.get(square.remote(step))
            if step == 10:
                pathlib.Path("half way").touch()
            time.sleep(0.5)
        print("done", table.read_text())
"""


def allocation(job):
    (scratch := ROOT / f"local/{0 if CONTROL else job}").mkdir(parents=True)
    return srun_task(
        0, 1, "--resume", "run", "train.py", SLURM_JOB_ID=str(job), TMPDIR=str(scratch), UPWELL_LOG="error"
    )


def main():
    write("train.py", TRAIN)
    first = allocation(7)
    assert wait_until(Path("half way").exists, 100)
    first.terminate()
    assert first.wait(30) == 75
    shutil.rmtree("local")
    (second := allocation(8)).wait(100)
    print(second.output.read_text(), "left in the folder:", *sorted(os.listdir("run")))
    return differs(second.output.read_text().splitlines()[-1], "done 1 2 3")


run(main)
