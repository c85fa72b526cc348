# Bug G451: fixed.
"""A script says `init(runtime_env={"working_dir": "."})`, and is started in a project that only the user's own
machine has. By `upwell run` its tasks get that project. By `upwell submit` they get whatever folder the node was
started in, here an older checkout, and the job succeeds with its settings. Nothing is said. They should get the
project, or the submission should be refused."""

from harness import *

from pathlib import Path

SCRIPT = """
import ray

ray.init(runtime_env={"working_dir": "."})
print("settings:", ray.get(ray.remote(lambda: open("settings.txt").read().strip()).remote()))
"""


def main():
    checkout, laptop = tempfile.mkdtemp(), tempfile.mkdtemp()
    Path(checkout, "settings.txt").write_text("old")
    os.chdir(checkout)
    env = dict(os.environ, UPWELL_ADDRESS=up(), SCRIPT=SCRIPT)
    upwell = [os.path.join(os.path.dirname(sys.executable), "upwell"), *(["run"] if CONTROL else ["submit", "--wait"])]
    steps = (
        f"mount -t tmpfs none {laptop} && mkdir {laptop}/project && cd {laptop}/project && "
        'echo new > settings.txt && echo "$SCRIPT" > job.py && "$@" job.py'
    )
    job = subprocess.run(
        ["unshare", "-m", "sh", "-c", steps, "sh", *upwell], env=env, stdout=subprocess.PIPE, text=True, timeout=90
    )
    for folder in checkout, laptop:
        shutil.rmtree(folder)
    print(f"status {job.returncode} and {job.stdout.strip()!r}, expected 'settings: new' or a refusal")
    return job.returncode == 0 and "settings: new" not in job.stdout


run(main)
