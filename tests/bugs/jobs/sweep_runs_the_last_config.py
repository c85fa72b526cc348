# Bug G3300: fixed.
"""On a shared disk: write `config.txt` and `upwell submit`, three times. The script has `working_dir="."`, and takes a
few seconds to come to `init`. Every job's tasks read the last config. Each should read its own. The control waits for
each job before it edits the file."""

from harness import *

from pathlib import Path

SCRIPT = """
import time
import ray

time.sleep(4)  # as `import torch` takes
ray.init(runtime_env={"working_dir": "."})
print(ray.get(ray.remote(lambda: open("config.txt").read()).remote()))
"""


def main():
    up()
    os.chdir(tempfile.mkdtemp(dir=DIR))
    Path("train.py").write_text(SCRIPT)
    rates, jobs = ["0.1", "0.01", "0.001"], []
    for rate in rates:
        Path("config.txt").write_text(rate)
        jobs.append(cli("submit", "train.py").strip())
        if CONTROL:
            cli("wait", jobs[-1])
    used = [cli("wait", job).strip() for job in jobs]
    print(f"the jobs were submitted with {rates}, and ran with {used}")
    return used != rates


run(main)
