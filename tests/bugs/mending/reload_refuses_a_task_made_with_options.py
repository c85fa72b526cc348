# Bug U7810: fixed.
"""An ERROR, with no fault. A module says `one = ray.remote(num_cpus=0)(rollout)`. A helper of `rollout` raises, and
is mended. `resume --reload` refuses, saying that `rollout` has been used as the module was imported, and the job
stays paused. Right: it goes on and prints 7. `--kept` and `--decorator` first keep the options as `task`. The
control writes `@ray.remote(num_cpus=0)`.
"""

from harness import *

FORMS = {
    "": ("", "ray.remote(num_cpus=0)(rollout)"),
    "--kept": ("", "task(rollout)"),
    "--decorator": ("@task", "rollout"),
    "--bare": ("", "ray.remote(rollout)"),
    "--control": ("@ray.remote(num_cpus=0)", "rollout"),
}
DECORATOR, MADE = FORMS["".join(sys.argv[1:])]
LAB = f"""
import upwell as ray

task = ray.remote(num_cpus=0)

def reward():
    return 7 // 0

{DECORATOR}
def rollout():
    return reward()

one = {MADE}
"""


def main():
    up(1, 2)
    project = Path(new_scratch())
    (project / "lab.py").write_text(LAB)
    (project / "job.py").write_text("import upwell as ray, lab\nprint(ray.get(lab.one.remote()))\n")
    cli("submit", "--name", "job", "--pause-on-error", project / "job.py")
    assert until(lambda: json.loads(cli("list", "jobs", "--json"))[0]["state"] == "paused", 60)
    (project / "lab.py").write_text(LAB.replace("// 0", "// 1"))
    if status := subprocess.call([UPWELL, "resume", "--dir", DIR, "job", "--reload"]):
        return differs(status, 0)
    return differs(cli("wait", "job").strip(), "7")


run(main)
