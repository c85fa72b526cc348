# Bug X3: fixed.
"""Another user makes `upwell-ray-UID` in the temporary folder, with the victim's UID. The victim's Tune run keeps
its working files there, so that user can read its settings, or replace its pickles. They should find nothing. Needs
Ray's libraries."""

from tools.strangers import *

SEARCH = """
    import sys
    from ray import tune

    settings = tune.RunConfig(storage_path=sys.argv[1])
    tune.Tuner(lambda config: {"loss": 1}, param_space={"api_key": "swordfish"}, run_config=settings).fit()
"""


def search():
    paths = [Path(folder, name) for folder, _, names in os.walk(SHARED) for name in names]
    return sorted(path.name for path in paths if os.access(path, os.R_OK) and b"swordfish" in path.read_bytes())


def main():
    use_rays_libraries()
    (WORK / "results").mkdir(mode=0o700)
    if not CONTROL:
        as_stranger((SHARED / f"upwell-ray-{os.getuid()}").mkdir)
    status, _ = command("run", script("search.py", SEARCH), WORK / "results", timeout=120)
    found = as_stranger(search)
    print(f"status {status}; the other user read the secret in {len(found)} files, expected 0 and none: {found}")
    return found or status != 0


run(main)
