"""A task's children, however brief and however many: each runs by itself, on the main thread of another process."""

import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import upwell
from support import PATIENCE_S, attempt, crash, echo, on_node, until
from upwell.exceptions import TaskCancelledError, WorkerCrashedError

LITTER = 200


@upwell.remote(deterministic=True)
def child(number, instead=None, *arguments):
    return instead(*arguments) if instead else number


def read_a_litter():
    assert upwell.get([child.remote(number) for number in range(LITTER)]) == list(range(LITTER))


@upwell.remote(deterministic=True)
def parent(then):
    read_a_litter()
    return then()


def in_parent(then):
    return upwell.get(parent.remote(then), timeout=PATIENCE_S)


# This comes first, since `engine` stays connected until the module ends.
def test_a_childs_id_is_good_after_its_machine_dies_and_its_parent_finds_it_again(own_cluster, tmp_path):
    own_cluster.up(3, 2)
    upwell.init(own_cluster.address)
    victim = own_cluster.other_node()

    @upwell.remote(deterministic=True, **on_node(victim["id"], soft=True))
    def writer():
        for _ in range(10):
            read_a_litter()
        refs = [child.remote(number) for number in range(LITTER)]
        total = sum(upwell.get(refs))
        later, earlier = refs[7].hex(), refs[3].hex()
        (tmp_path / "draft").write_text(f"{later} {earlier}")
        (tmp_path / "draft").rename(tmp_path / "ids")
        until((tmp_path / "go").exists)
        return total, [later, earlier]

    result = writer.remote()
    until((tmp_path / "ids").exists)
    ids = (tmp_path / "ids").read_text().split()
    os.kill(victim["pid"], signal.SIGKILL)
    assert upwell.get([upwell.ObjectRef.from_hex(each) for each in ids], timeout=PATIENCE_S) == [7, 3]
    (tmp_path / "go").touch()
    assert upwell.get(result, timeout=PATIENCE_S) == (sum(range(LITTER)), ids)


@pytest.mark.usefixtures("engine")
class TestDeterministicChildren:
    def test_their_refs_are_good_wherever_they_go(self):
        def pass_on():
            read, unread = [child.remote(number) for number in range(4)], child.remote(4)
            upwell.get(read)
            assert upwell.wait([read[0]], timeout=PATIENCE_S)[0] == [read[0]]
            return [echo.remote(read[1]), upwell.get(upwell.put([read[2]]))[0], read[3], unread]

        assert upwell.get(in_parent(pass_on)) == [1, 2, 3, 4]

    def test_one_that_nobody_reads_still_runs_whether_its_parent_ends_or_not(self, tmp_path):
        def forget_them():
            child.remote(0, os.mkdir, str(tmp_path / "first"))
            until((tmp_path / "first").exists)
            child.remote(0, os.mkdir, str(tmp_path / "second"))

        in_parent(forget_them)
        until((tmp_path / "second").exists)

    def test_none_waits_behind_a_long_one(self, tmp_path):
        def meet():
            flag = tmp_path / "flag"
            return upwell.get([child.remote(0, until, flag.exists), child.remote(0, flag.touch)])

        assert in_parent(meet) == [True, None]

    def test_they_may_raise_return_anything_and_use_the_engine(self):
        def surprises():
            with pytest.raises(ZeroDivisionError):
                upwell.get([child.remote(0, divmod, 1, divisor) for divisor in (2, 1, 0, 1)])
            read_a_litter()
            assert upwell.get(child.remote(0, bytes, 1 << 20)) == bytes(1 << 20)
            read_a_litter()
            return upwell.get(child.remote(0, lambda: upwell.get(echo.remote(upwell.put(7)))))

        assert in_parent(surprises) == 7

    def test_each_has_its_own_runtime_context(self):
        def whoami():
            context = upwell.get_runtime_context()
            return context.get_task_id(), context.get_task_name()

        def ask():
            return whoami(), upwell.get([child.remote(0, whoami) for _ in range(3)]), whoami()

        before, inner, after = in_parent(ask)
        assert before == after
        assert len({task_id for task_id, _ in [before, *inner]}) == 4
        assert {name for _, name in inner} == {"child"}

    def test_a_parent_can_be_cancelled_while_it_reads_them(self, tmp_path):
        def for_ever():
            (tmp_path / "begun").touch()
            while True:
                read_a_litter()

        ref = parent.remote(for_ever)
        until((tmp_path / "begun").exists)
        upwell.cancel(ref)
        with pytest.raises(TaskCancelledError):
            upwell.get(ref, timeout=PATIENCE_S)

    def test_a_thread_of_the_parent_can_read_them(self):
        def read_elsewhere():
            with ThreadPoolExecutor(1) as pool:
                return pool.submit(upwell.get, child.remote(1)).result()

        assert in_parent(read_elsewhere)

    def test_they_leave_a_seeded_parents_random_numbers_alone(self):
        def draw():
            random.seed(1)
            upwell.get([child.remote(0, lambda: random.seed(2)) for _ in range(LITTER)])
            return random.random()

        assert in_parent(draw) == random.Random(1).random()

    @pytest.mark.parametrize("draw", [lambda: os.urandom(8).hex(), lambda: str(random.random())])
    def test_one_whose_claim_is_false_is_read_the_same_by_its_parents_re_run(self, tmp_path, draw):
        notes = tmp_path / "read"

        @upwell.remote(deterministic=True)
        def reader():
            if notes.exists():
                return [upwell.get(child.remote(0, draw)) for _ in notes.read_text().split()]
            read = [upwell.get(child.remote(0, draw)) for _ in range(LITTER)]
            notes.write_text(" ".join(read))
            crash()

        assert upwell.get(reader.remote(), timeout=PATIENCE_S) == notes.read_text().split()

    def test_a_crash_fails_only_the_child_that_caused_it(self, tmp_path):
        @upwell.remote(deterministic=True, max_retries=1)
        def survivor():
            for _ in range(10):
                read_a_litter()
            with pytest.raises(WorkerCrashedError):
                upwell.get(child.remote(0, crash))
            # Its one retry is still there to be used.
            return attempt(tmp_path / "own") > 1 or crash()

        assert upwell.get(survivor.remote(), timeout=PATIENCE_S)

    def test_none_runs_in_its_parents_process(self):
        def where():
            return os.getpid(), upwell.get([child.remote(0, os.getpid) for _ in range(LITTER)])

        own, theirs = in_parent(where)
        assert own not in theirs


@upwell.remote
def descend(depth, width):
    """How many tasks its tree has. Each must find its process as it left it."""
    os.environ["TENANT"] = mine = upwell.get_runtime_context().get_task_id()
    size = 1 + sum(upwell.get([descend.remote(depth - 1, width) for _ in range(width if depth else 0)]))
    assert os.environ["TENANT"] == mine
    assert threading.current_thread() is threading.main_thread()
    return size


@pytest.mark.usefixtures("engine")
@pytest.mark.parametrize(("depth", "width", "size"), [(40, 1, 41), (8, 2, 511)])
def test_each_task_of_a_tree_has_a_process_to_itself(depth, width, size):
    assert upwell.get(descend.remote(depth, width), timeout=4 * PATIENCE_S) == size


@pytest.mark.usefixtures("engine")
def test_a_task_inherits_no_seed_from_the_last_in_its_process():
    @upwell.remote
    def draw_and_seed():
        drawn = random.random()
        random.seed(1)
        return drawn

    assert len({upwell.get(draw_and_seed.remote()) for _ in range(20)}) == 20
