# Bug F4: fixed.
"""A task asks a command, a server and the file system about each scene, through a cached function. Its worker knows
the first scene already. The replay, in a fresh worker, is given the second scene's three answers for the first.
Right: each has its own."""

from harness import *
from tools.pauses import *

import urllib.request

pause = Pause(DIR)
cache = {}


def facts_of(scene, url):
    if scene not in cache:
        text = subprocess.check_output(["cat", scene], text=True)
        cache[scene] = text, urllib.request.urlopen(f"{url}/{scene.name}").read().decode(), os.path.getsize(scene)
    return cache[scene]


@ray.remote
def survey(scenes, url, ledger=None):
    facts = [facts_of(scene, url) for scene in scenes]
    if ledger:
        ray.get(ledger.add.remote("surveyed"))
        pause()
    return facts


def main():
    start(3, 1)
    _, url = serve(lambda method, path: path)
    scenes = folder("scenes")
    (scenes / "lab").write_text("desk")
    (scenes / "kitchen").write_text("fridge")
    ledger = Ledger.remote()
    get(ledger.read.remote())
    for _ in range(20):
        get(survey.remote([scenes / "lab"], url))
    job = survey.remote([scenes / "lab", scenes / "kitchen"], url, ledger)
    pause.kill_worker()
    return differs("facts", outcome(job), [("desk", "/lab", 4), ("fridge", "/kitchen", 6)])


run(main)
