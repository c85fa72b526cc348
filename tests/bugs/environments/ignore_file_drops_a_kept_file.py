# Bug G3301: fixed.
"""A `.gitignore` has `assets/**` and then `!assets/robot.xml`. Git keeps that file, but it was silently left out of the
`working_dir`. The control has `assets/*`."""

from harness import *


def main():
    project = Path(DIR, "project")
    (project / "assets").mkdir(parents=True)
    (project / "assets/robot.xml").write_text("<robot/>")
    (project / "assets/video.mp4").write_text("large")
    (project / ".gitignore").write_text(f"assets/{'*' if CONTROL else '**'}\n!assets/robot.xml\n")
    ray.init(num_cpus=1, runtime_env={"working_dir": str(project)})
    sent = ray.remote(lambda: sorted(map(str, Path().glob("assets/*"))))
    return differs(get(sent.remote()), ["assets/robot.xml"])


run(main)
