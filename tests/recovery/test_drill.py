"""`upwell run --drill` tells what comes back exactly from what does not."""

import re
import textwrap
from pathlib import Path

from support import run_upwell

PREAMBLE = f"""
import sys
sys.path.append({str(Path(__file__).parents[1])!r})
import ray
from support import unreplayable
"""


def drill(source, *arguments):
    done = run_upwell("run", "--drill", "--cpus", 2, "-c", PREAMBLE + textwrap.dedent(source), *arguments)
    rows = re.findall(r"^  (\w+) +(exact|not compared|not exercised|[A-Z]+) +(.*)", done.stderr, re.MULTILINE)
    return done, {subject: (word, reason) for subject, word, reason in rows}


def test_a_sound_program_passes_and_what_was_not_exercised_is_named():
    done, verdicts = drill("""
        @ray.remote(max_restarts=0)
        class Log:
            def __init__(self):
                self.items = []

            def add(self, item):
                self.items.append(item)
                return self.items

        @ray.remote
        class Idle:
            def ping(self):
                pass

        @ray.remote
        def fill(log):
            return ray.get([log.add.remote(item) for item in range(3)])[-1]

        ray.get(Idle.remote().ping.remote())
        print(ray.get(fill.remote(Log.remote())))
    """)
    assert (done.returncode, done.stdout) == (0, "[0, 1, 2]\n"), done.stderr
    assert verdicts["fill"][0] == "not compared"  # It is not declared, so it may give another result.
    assert verdicts["fill"][1].startswith("1 of its workers and 1 of its nodes died")
    assert (verdicts["Log"][0], verdicts["Idle"][0]) == ("exact", "not exercised")


def test_an_actor_comes_back_from_images_as_it_would_on_a_cluster(tmp_path):
    done, verdicts = drill(
        """
        @ray.remote
        class Reader:
            def __init__(self):
                self.rows = (row for row in range(100))  # No pickle holds this.

            def read(self, path):
                self.last = next(self.rows)
                with ray.unrecorded(), open(path, "a") as runs:
                    print(self.last, file=runs)

        reader = Reader.remote()
        ray.get([reader.read.remote(sys.argv[1]) for _ in range(45)])
    """,
        tmp_path / "runs",
    )
    assert (done.returncode, list(verdicts), verdicts["Reader"][0]) == (0, ["Reader"], "exact"), done.stderr
    # Four processes die. Without an image, the successor of each would run the first call again.
    assert (tmp_path / "runs").read_text().split().count("0") < 5


def test_a_difference_fails_it_even_if_no_reply_shows_it():
    done, verdicts = drill("""
        @ray.remote
        class Drifter:
            def step(self):
                self.position = unreplayable().hex()

        drifter = Drifter.remote()
        ray.get([drifter.step.remote() for _ in range(2)])
    """)
    assert done.returncode == 1, done.stderr
    assert verdicts["Drifter"][0] == "DIFFERED"
    assert re.fullmatch(r"self\.position was '\w+', and is '\w+'", verdicts["Drifter"][1])


def test_a_false_claim_of_determinism_fails_it():
    done, verdicts = drill("""
        import time

        @ray.remote(deterministic=True)
        def stamp():
            return {"at": time.time()}

        @ray.remote(deterministic=True)
        def square(number):
            return {"of": number, "is": number * number}

        ray.get([stamp.remote(), square.remote(3)])
    """)
    assert done.returncode == 1, done.stderr
    assert (verdicts["stamp"][0], verdicts["square"][0]) == ("DIFFERED", "exact")
    assert verdicts["stamp"][1].startswith("result['at'] was ")


def test_a_drill_is_refused_a_cluster_that_others_may_be_using():
    assert "cannot be used with" in run_upwell("run", "--drill", "--dir", "shared", "script.py").stderr
