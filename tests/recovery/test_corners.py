"""Corners of recovery that only a rare program, or a rare moment, comes to."""

import gzip
import io
import queue
import shutil
import tarfile
import time
import zipfile

import pytest

import upwell
from support import PATIENCE_S, attempt
from upwell._worker.replay import disks, queues

from .test_inputs import run_through_a_death
from .test_snapshots import OFTEN, await_origin


def test_the_pickle_of_an_actor_with_a_cython_array_ends(testbed):
    """Such an array is its own base."""

    @upwell.remote(checkpoint="pickle")
    class Robot:
        def __init__(self):
            from scipy.spatial.transform import Rotation

            self.pose = Rotation.from_euler("z", [[30], [60]], degrees=True)
            self.view = self.pose.as_quat()

        def angle(self):
            return self.pose.magnitude().sum()

    robot = Robot.remote()
    before = upwell.get(robot.angle.remote(), timeout=PATIENCE_S)
    testbed.kill_node_of("Robot")
    assert upwell.get(robot.angle.remote(), timeout=PATIENCE_S) == before


def test_an_archive_has_the_same_time_in_it_when_it_is_made_again(testbed):
    def program(sink):
        zipped, tarred = io.BytesIO(), io.BytesIO()
        with zipfile.ZipFile(zipped, "w") as archive:
            archive.writestr("name", "text")
        tarfile.open(fileobj=tarred, mode="w|gz").close()
        archives = [gzip.compress(b"text"), zipped.getvalue(), tarred.getvalue()]
        upwell.get(sink.add.remote(archives))
        return archives

    # A zip file counts in units of two seconds.
    returned, sent = run_through_a_death(testbed, 1, program, meanwhile=lambda: time.sleep(2))
    assert [returned] == sent


def test_a_replay_waits_only_once_for_items_that_its_queue_will_not_bring(testbed, folder):
    items, patience_s = 40, 0.5

    def program(sink):
        queues._TIMEOUT_S = patience_s
        work, is_first = queue.Queue(), attempt(folder / "tally") == 1
        for item in range(items):
            if is_first:
                work.put(item)
            else:  # An item is known by the line that put it.
                work.put_nowait(item)
        with upwell.unrecorded():
            began = time.monotonic()
        taken = [work.get() for _ in range(items)]
        with upwell.unrecorded():
            took_s = time.monotonic() - began
        upwell.get(sink.add.remote(taken))
        return took_s

    took_s, sent = run_through_a_death(testbed, 1, program)
    assert sent == [list(range(items))]
    assert patience_s <= took_s < items * patience_s / 2


def test_a_restored_process_asks_again_which_machine_its_disks_are_on(idle_testbed):
    """All the nodes of a test share one, so this actor's first process is made to believe in another."""

    @upwell.remote(checkpoint="snapshot")
    class Writer:
        def __init__(self, folder):
            with upwell.unrecorded(), pytest.MonkeyPatch.context() as patch:
                patch.setattr(disks.zlib, "crc32", lambda _: -1)
                self.first_disk = disks.disk_of(folder)

        def has_moved(self, folder):
            with upwell.unrecorded():
                return disks.disk_of(folder) != self.first_disk

        def ping(self):
            pass

    idle_testbed.start(runtime_env=OFTEN)
    writer = Writer.remote("/dev/shm/file")
    upwell.get(writer.ping.remote())
    await_origin(idle_testbed, "Writer", "snapshot")
    idle_testbed.kill_node_of("Writer")
    assert upwell.get(writer.has_moved.remote("/dev/shm/file"), timeout=PATIENCE_S)


@pytest.mark.parametrize("ending", ["rename", "rmtree"])
def test_a_file_that_was_open_in_a_pickle_does_not_come_back_once_it_is_gone(testbed, folder, ending):
    @upwell.remote(checkpoint="pickle")
    class Publisher:
        def __init__(self):
            (folder / "work").mkdir()
            self.file = open(folder / "work/part", "w")  # noqa: SIM115

        def write(self):
            self.file.write("more")

        def publish(self):
            self.file.close()
            self.obstacle = (_ for _ in ())  # So the checkpoint that has the file is the last.
            (folder / "work").rename(folder / "final") if ending == "rename" else shutil.rmtree(folder / "work")

        def ping(self):
            pass

    publisher = Publisher.remote()
    upwell.get(publisher.write.remote())
    await_origin(testbed, "Publisher", "pickle")
    upwell.get(publisher.publish.remote())
    left = sorted(folder.rglob("*"))
    testbed.kill_node_of("Publisher")
    upwell.get(publisher.ping.remote(), timeout=PATIENCE_S)
    assert sorted(folder.rglob("*")) == left
    assert all("cannot be checkpointed" in text for text in testbed.warnings())
