# Bug R3: fixed.
"""A task gives a fresh session ID to a child in `env_vars`. Its re-run has another ID, but is given the result of
the child that had the first, with no warning. The two should agree, on either attempt's ID."""

from tools import unseen
from tools.tallies import *


@ray.remote
def tag_output():
    return os.environ["SESSION"]


@ray.remote
def launch():
    session = unseen.noise(4).hex()
    tag = ray.get(tag_output.options(runtime_env={"env_vars": {"SESSION": session}}).remote())
    time.sleep(4)
    return tag, session


def main():
    start()
    ref = launch.remote()
    node = node_of("tasks", "launch")
    time.sleep(2)
    kill(node)
    result = answer(ref)
    return differs(*result) if isinstance(result, tuple) else differs(result, "a result")


run(main)
