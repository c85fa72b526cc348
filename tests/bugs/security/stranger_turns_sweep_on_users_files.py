# Bug O5: fixed.
"""`UPWELL_HOME` is a project's folder, with its own `packages` and `failures`. Another user takes the usual names in
/tmp, so Upwell keeps its files in those two, and sweeps away all that is old there. The user's own should stay."""

from tools.strangers import *


def main():
    home = Path(os.environ["UPWELL_HOME"])
    own = [home / "packages" / "simulator" / "setup.py", home / "failures" / "notes.txt"]
    for path in own:
        path.parent.mkdir(0o700, parents=True)
        path.touch()
        for each in path, path.parent:
            os.utime(each, (0, 0))
    if not CONTROL:
        name = f"upwell-packages-{os.getuid()}"
        as_stranger((SHARED / name).mkdir)
        as_stranger((SHARED / f"upwell-failures-{os.getuid()}").mkdir)
        # Packages are in /tmp, whatever TMPDIR says. Only this namespace sees the mount.
        Path("/tmp", name).mkdir(mode=0o700, exist_ok=True)
        subprocess.run(["mount", "--bind", SHARED / name, f"/tmp/{name}"], check=True)
    (WORK / "project").mkdir()
    (WORK / "project" / "config.txt").touch()
    ray.init(num_cpus=1, runtime_env={"working_dir": str(WORK / "project")})
    assert get(ray.remote(lambda: os.listdir()).remote()) == ["config.txt"]
    return differs([path.name for path in own if not path.exists()], [])


run(main)
