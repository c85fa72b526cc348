# Bug U1106: fixed.
"""Somebody clears the temporary folder to make room while a program runs, and its unpacked `working_dir` goes too.
Tasks on the workers that it already has raise `FileNotFoundError` from then on, though the archive is still saved.
Later tasks should find their files."""

from tools.resource_limits import *


@ray.remote
def load():
    time.sleep(0.2)
    return Path("scene.xml").read_text()


def main():
    project = Path(tempfile.mkdtemp(dir=DIR))
    (project / "scene.xml").write_text("scene")
    ray.init(num_cpus=2, runtime_env={"working_dir": str(project)}, log_to_driver=False)
    assert get([load.remote() for _ in range(4)]) == ["scene"] * 4
    unpacked = get(ray.remote(lambda: os.getcwd()).remote())
    assert os.listdir(unpacked) == ["scene.xml"]
    if not CONTROL:
        shutil.rmtree(unpacked)
    time.sleep(3)
    return differs([answer(ref) for ref in [load.remote() for _ in range(4)]], ["scene"] * 4)


run(main)
