"""Work that backs up slows whoever makes it, and never stops them."""

import time

import pytest

import upwell

STEP_S = 0.01
# At over twice the pace of the work, so that about 800 would be left over.
SUBMISSIONS = 1400
MOST_LEFT_OVER = 620

pytestmark = pytest.mark.usefixtures("one_core")


@pytest.fixture
def one_core(disconnected):
    upwell.init(num_cpus=1)


def slow():
    time.sleep(STEP_S)
    return time.monotonic()


class Slow:
    def work(self):
        return slow()


def left_over(target):
    """How much of the work is still to be done once it has all been submitted."""
    submit = upwell.remote(slow).remote if target == "task" else upwell.remote(Slow).remote().work.remote
    upwell.get(submit())
    refs = []
    for _ in range(SUBMISSIONS):
        refs.append(submit())
        time.sleep(STEP_S / 2.5)
    submitted_s = time.monotonic()
    return sum(done_s > submitted_s for done_s in upwell.get(refs))


@pytest.mark.parametrize("target", ["task", "actor"])
def test_a_driver_is_held_to_the_pace_of_its_work(target):
    assert left_over(target) < MOST_LEFT_OVER


def test_so_is_a_deterministic_task_that_never_waits_for_its_node():
    producer = upwell.remote(num_cpus=0, deterministic=True)(left_over)
    assert upwell.get(producer.remote("task")) < MOST_LEFT_OVER


def test_a_caller_that_is_held_back_goes_on_when_its_work_turns_out_to_wait_for_it(tmp_path):
    @upwell.remote
    def work(number):
        while number == 300 and not (tmp_path / "all submitted").exists():
            time.sleep(STEP_S)
        return slow() and number

    refs = []
    for number in range(1000):
        refs.append(work.remote(number))
        time.sleep(STEP_S / 2.5)
    (tmp_path / "all submitted").touch()
    assert upwell.get(refs[300]) == 300
