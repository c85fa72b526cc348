"""`util.queue`."""

import asyncio
import queue

import pytest

import upwell
from support import kill_node_of
from upwell.util.queue import Empty, Full, Queue


def test_a_bounded_queue_refuses_what_it_cannot_do_in_time(on_cluster):
    shared = Queue(2)
    for attempt in shared.get_nowait, lambda: shared.get(timeout=0.01), lambda: shared.get_nowait_batch(1):
        with pytest.raises(queue.Empty):
            attempt()
    shared.put(upwell.put(1), timeout=0)
    with pytest.raises(Full):
        shared.put_nowait_batch([2, 3])
    shared.put_nowait_batch([2])
    for attempt in lambda: shared.put_nowait(3), lambda: shared.put(3, timeout=0.01):
        with pytest.raises(Full):
            attempt()
    with pytest.raises(ValueError, match="non-negative"):
        shared.get(timeout=-1)
    assert (len(shared), shared.full(), shared.empty()) == (2, True, False)
    assert shared.get_nowait_batch(2) == [1, 2]


def test_coroutines_wait_for_room_and_for_items(on_cluster):
    async def exchange(shared):
        taken = asyncio.gather(*[shared.get_async() for _ in range(3)])
        for item in range(3):
            await shared.put_async(item)
        assert sorted(await taken) == [0, 1, 2]
        with pytest.raises(Empty):
            await shared.get_async(block=False)

    asyncio.run(exchange(Queue(1)))


@pytest.mark.parametrize("force", [False, True])
def test_shutting_a_queue_down_ends_its_actor(on_cluster, force):
    shared = Queue()
    actor = shared.actor
    shared.shutdown(force)
    assert shared.actor is None
    with pytest.raises(upwell.exceptions.RayActorError):
        upwell.get(actor.qsize.remote())


def test_every_item_is_given_once_although_the_queues_node_is_killed(own_cluster):
    own_cluster.up(4, 2)
    upwell.init(own_cluster.address)
    shared = Queue(3)
    consumer = upwell.remote(lambda source: list(iter(source.get, None)))
    taken = [consumer.remote(shared) for _ in range(2)]
    for item in [*range(200), None, None]:
        shared.put(item)
        if item == 100:
            kill_node_of(own_cluster, shared.actor)
    first, second = upwell.get(taken)
    assert sorted(first + second) == list(range(200)) and first == sorted(first)


def test_a_read_that_is_cancelled_at_any_moment_loses_nothing(on_cluster):
    shared = Queue()
    shared.put_nowait_batch(range(3))

    async def read_all():
        reading = asyncio.ensure_future(shared.get_async())
        await asyncio.sleep(0)  # It has asked, and has not heard.
        reading.cancel()
        await asyncio.wait([reading])
        return [await shared.get_async(block=False) for _ in range(3)]

    assert asyncio.run(read_all()) == [0, 1, 2]


def test_a_producer_that_is_cancelled_has_put_just_what_it_counted(on_cluster):
    shared, counted = Queue(), []

    async def produce():
        while True:
            await shared.put_async(len(counted))
            counted.append(len(counted))

    async def cancel_producer():
        producer = asyncio.ensure_future(produce())
        while not counted:
            await asyncio.sleep(0)
        producer.cancel()
        await asyncio.wait([producer])
        return producer.cancelled()

    assert asyncio.run(cancel_producer())
    assert shared.get_nowait_batch(shared.qsize()) == counted


def test_a_batch_that_is_given_back_keeps_its_order(on_cluster):
    queue = Queue()
    queue.put_nowait_batch(range(5))
    with pytest.raises(KeyboardInterrupt), queue._taking(takes_first=False) as taking:
        taking.append(queue.actor.get_nowait_batch.remote(3))
        raise KeyboardInterrupt
    assert queue.get_nowait_batch(5) == list(range(5))
