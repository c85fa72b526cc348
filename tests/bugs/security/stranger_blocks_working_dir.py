# Bug X3: fixed.
"""Another user makes `upwell-packages-UID` in the temporary folder, with the victim's UID. From then on every task
of the victim that has a `working_dir` fails on that machine. It should run."""

from tools.strangers import *


@ray.remote
def read():
    return open("config.txt").read()


def main():
    (WORK / "project").mkdir()
    (WORK / "project" / "config.txt").write_text("42")
    if not CONTROL:
        name = f"upwell-packages-{os.getuid()}"
        as_stranger((SHARED / name).mkdir)
        # Packages are in /tmp, whatever TMPDIR says. Only this namespace sees the mount.
        Path("/tmp", name).mkdir(mode=0o700, exist_ok=True)
        subprocess.run(["mount", "--bind", SHARED / name, f"/tmp/{name}"], check=True)
    ray.init(address=up(), runtime_env={"working_dir": str(WORK / "project")})
    try:
        answer = get(read.remote(), 20)
    except Exception as error:
        answer = type(error).__name__
    print(f"got {answer}, expected 42")
    return answer != "42"


run(main)
