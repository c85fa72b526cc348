"""Custom serialisers, and finding what does not pickle."""

import io
import threading

import pytest

import upwell
from upwell.util import deregister_serializer, inspect_serializability, register_serializer

pytestmark = pytest.mark.usefixtures("on_cluster")


class Guarded:
    def __init__(self, value):
        self.value, self.lock = value, threading.Lock()


def register():
    register_serializer(Guarded, serializer=lambda guarded: guarded.value, deserializer=Guarded)


def test_a_serializer_holds_from_its_registration_to_its_removal():
    register()
    assert upwell.get(upwell.remote(lambda many: many[0].value).remote([Guarded(3)])) == 3
    assert upwell.cloudpickle.loads(upwell.cloudpickle.dumps(Guarded(4))).value == 4
    deregister_serializer(Guarded)
    deregister_serializer(Guarded)
    with pytest.raises(TypeError, match="Could not serialize"):
        upwell.put(Guarded(5))


def test_a_restored_actor_still_has_its_serializers():
    @upwell.remote(checkpoint="pickle_every_call")
    class Keeper:
        def __init__(self):
            register()
            self.kept = Guarded(6)

        def read(self):
            return self.kept

    keeper = Keeper.remote()
    assert upwell.get(keeper.read.remote()).value == 6
    upwell.kill(keeper, no_restart=False)
    assert upwell.get(keeper.read.remote()).value == 6


def test_a_ref_in_a_users_own_pickle_outlives_the_ref():
    pickled = upwell.cloudpickle.dumps([upwell.put("kept")])
    assert upwell.get(upwell.cloudpickle.loads(pickled)) == ["kept"]


def test_inspection_gives_the_path_to_what_does_not_pickle():
    guarded, report = Guarded(1), io.StringIO()
    is_fine, (failure,) = inspect_serializability(lambda: guarded, name="task", print_file=report)
    assert not is_fine and "task -> guarded -> lock" in report.getvalue()
    assert (failure.obj, failure.path, failure.parent) == (guarded.lock, ("task", "guarded", "lock"), guarded)
    assert inspect_serializability([1], print_file=report) == (True, set())
