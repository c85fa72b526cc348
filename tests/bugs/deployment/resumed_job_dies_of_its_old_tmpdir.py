# Bug O7059: fixed.
"""The site gives each Slurm job its own `TMPDIR`, such as /local/JOB_ID, and removes it afterwards. A run of `upwell
slurm --resume` goes on in a second job. Its actor writes a `NamedTemporaryFile` in each step, as one that builds a
model for MuJoCo may. It takes one ordinary fault, the end of an allocation. Seen: `FileNotFoundError` for a file in
the first job's folder. The script fails, and so the command removes all of the run's data. Right: "done 20". The
control keeps the old folder. Slurm's variables stand in for srun.
"""

from tools.lab_software import *

TRAIN = """
    import pathlib, tempfile, time
    import ray

    @ray.remote(checkpoint="every_call")  # Any actor has a snapshot after some seconds of work.
    class Simulator:
        steps = 0

        def step(self):
            with tempfile.NamedTemporaryFile(suffix=".xml") as model:
                model.write(b"<mujoco/>")
            self.steps += 1
            return self.steps

    simulator = Simulator.remote()
    for step in range(20):
        steps = ray.get(simulator.step.remote())
        if step == 10:
            pathlib.Path("half way").touch()
        time.sleep(0.5)
    print("done", steps)
"""


def allocation(job):
    (scratch := ROOT / f"local/{job}").mkdir(parents=True)
    return srun_task(
        0, 1, "--resume", "run", "train.py", SLURM_JOB_ID=str(job), TMPDIR=str(scratch), UPWELL_LOG="error"
    )


def main():
    write("train.py", TRAIN)
    first = allocation(7)
    assert wait_until(Path("half way").exists, 100)
    first.terminate()
    assert first.wait(30) == 75
    if not CONTROL:
        shutil.rmtree("local/7")
    (second := allocation(8)).wait(100)
    print(second.output.read_text(), "left in the folder:", *sorted(os.listdir("run")))
    return differs("done 20" in second.output.read_text(), True)


run(main)
