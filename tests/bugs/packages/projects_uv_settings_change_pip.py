# Bug G7143: fixed.
"""A job has `--pip` and a `working_dir`, whose `pyproject.toml` has a `[tool.uv]` table for its authors' own use. No
fault. Seen: `override-dependencies` gives 1.0 for `legs==2.0`. With `required-version = "==0.8.4"` there the job is
refused. Right: 2.0, as pip installs. The control has no such table.
"""

from tools.lab_software import *


def main():
    del os.environ["UV_NO_CONFIG"]
    up(1, 2)
    for version in "1.0", "2.0":
        wheel("wheels", "legs", version)
    table = '[tool.uv]\noverride-dependencies = ["legs==1.0"]\n' * (not CONTROL)
    write("project/pyproject.toml", f'[project]\nname = "lab"\nversion = "1"\n{table}')
    write("project/train.py", "import legs\nprint(legs.VERSION)\n")
    write("requirements.txt", "--no-index\n-f wheels\nlegs==2.0\n")
    return differs(
        last_line("submit", "--wait", "--working-dir", "project", "--pip", "requirements.txt", "train.py"), "2.0"
    )


run(main)
