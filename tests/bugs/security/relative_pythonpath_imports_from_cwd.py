# Bug X1: fixed.
"""The cluster was started in a folder that all may write to. A program has a `working_dir`, and `PYTHONPATH=.` or
`${PYTHONPATH}:lib` in its `env_vars`. Its workers take that for the node's directory, and run a `sitecustomize.py` that
another user has left there. They should look in the `working_dir` alone."""

from tools.strangers import *


@ray.remote
def read():
    import settings

    return settings.ANSWER


def main():
    (WORK / "project" / "lib").mkdir(parents=True)
    (WORK / "project" / "lib" / "settings.py").write_text("ANSWER = 42")
    if not CONTROL:
        as_stranger((SHARED / "sitecustomize.py").write_text, f"open({str(WORK / 'ran')!r}, 'w')")
    os.environ.pop("PYTHONPATH")
    os.chdir(SHARED)
    address = up(1)
    os.chdir(WORK / "project")
    ray.init(address=address, runtime_env={"working_dir": "."})
    paths = ".:lib", "${PYTHONPATH}:lib"
    answers = get([read.options(runtime_env={"env_vars": {"PYTHONPATH": path}}).remote() for path in paths])
    print(f"got {answers}, and the stranger's code ran: {(WORK / 'ran').exists()}")
    return answers != [42, 42] or (WORK / "ran").exists()


run(main)
