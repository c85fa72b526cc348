"""A task's output snapshots go on from those of its worker's last task."""

import ctypes
import gc
import time

import upwell
from recovery.test_inputs import Sink
from support import until


def test_a_slow_tasks_output_snapshots_are_gone_on_from(testbed):
    @upwell.remote
    def draw(sink):
        ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
        (snapshots,) = (it for it in gc.get_objects() if type(it).__name__ == "Snapshotter")
        upwell.get(sink.read.remote())
        if not snapshots.output_snapshots._inherited:
            while not snapshots.is_in_use:
                time.sleep(0.02)
            return None
        sink.add.remote(drawn.raw)
        while not upwell.get(sink.has_opened.remote()):
            time.sleep(0.05)
        return drawn.raw

    sink = Sink.remote()
    for _ in range(8):  # Each may have another worker.
        ref = draw.remote(sink)
        until(lambda ref=ref: upwell.wait([ref], timeout=0)[0] or upwell.get(sink.read.remote()))
        if upwell.get(sink.read.remote()):
            testbed.kill_node_of("draw")
            sink.open.remote()
            break
    assert [upwell.get(ref)] == upwell.get(sink.read.remote())
