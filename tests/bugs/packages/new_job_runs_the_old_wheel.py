# Bug G7140: fixed.
"""A lab mends its simulator, builds the wheel again under the same version in its folder of wheels, and submits a
new job. No fault. Seen: the first build's value. Right: the second's, which pip installs, and so does Upwell if the
wheel is named by its path. The control removes uv's downloads between the jobs. So a machine that had no part in the
first job would run the other build.
"""

from tools.lab_software import *


def job(stride):
    wheel("wheels", "legs", "0.1.0", f"STRIDE = {stride}")
    return last_line("submit", "--wait", "--pip", "requirements.txt", "train.py")


def main():
    up(1, 2)
    write("requirements.txt", f"--no-index\n--find-links {ROOT}/wheels\nlegs\n")
    write("train.py", "import legs\nprint(legs.STRIDE)\n")
    assert job(1) == "1"
    time.sleep(2)
    if CONTROL:
        shutil.rmtree(ROOT / "home/.cache")
    return differs(job(100), "100")


run(main)
