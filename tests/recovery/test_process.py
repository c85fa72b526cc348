"""A pickle brings back what an actor has done to its process, or is refused."""

import calendar
import csv
import decimal
import gc
import locale
import logging
import math
import mimetypes
import multiprocessing
import os
import resource
import signal
import socket
import sys
import textwrap
import time

import numpy as np
import pytest

from recovery.twins import as_a_script, assert_checkpointed_exactly, assert_same_as_twin, warnings  # noqa: F401

pytestmark = pytest.mark.usefixtures("as_a_script")


class Signals:
    def __init__(self):
        self.heard = 0
        signal.signal(signal.SIGUSR1, self.hear)
        signal.signal(signal.SIGALRM, signal.SIG_IGN)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
        signal.alarm(1000)

    def hear(self, *_):
        self.heard += 1

    def step(self):
        if callable(signal.getsignal(signal.SIGUSR1)):
            signal.raise_signal(signal.SIGUSR1)
        is_set = signal.getitimer(signal.ITIMER_REAL)[0] > 0
        return self.heard, is_set, signal.getsignal(signal.SIGALRM), signal.pthread_sigmask(signal.SIG_BLOCK, [])


class Settings:
    def __init__(self):
        os.environ["TZ"] = "JST-9"
        time.tzset()
        locale.setlocale(locale.LC_ALL, "C.UTF-8")
        os.umask(0o077)
        resource.setrlimit(resource.RLIMIT_NOFILE, (500, 600))
        gc.disable()
        gc.set_threshold(5000)
        csv.register_dialect("pipes", delimiter="|")
        csv.field_size_limit(10**7)
        calendar.setfirstweekday(calendar.SUNDAY)
        socket.setdefaulttimeout(70)
        decimal.getcontext().traps[decimal.DivisionByZero] = False
        logging.addLevelName(5, "TRACE")
        multiprocessing.set_start_method("spawn", force=True)

    def step(self):
        return (
            (time.localtime(0).tm_hour, locale.setlocale(locale.LC_ALL), os.umask(0o077)),
            (resource.getrlimit(resource.RLIMIT_NOFILE), gc.isenabled(), gc.get_threshold()),
            (list(csv.reader(["a|b"], "pipes")), csv.field_size_limit(), calendar.firstweekday()),
            (socket.getdefaulttimeout(), decimal.Decimal(1) / 0, logging.getLevelName(5)),
            multiprocessing.get_start_method(),
        )


class Missing:
    def __init__(self):
        self.counts = {math.nan: 1, np.nan: 2}

    def step(self):
        return self.counts.get(math.nan), self.counts.get(np.nan)


class Controlled:
    def __init__(self):
        import mujoco

        mujoco.set_mjcb_control(self.control)

    def control(self, _model, _data):
        pass

    def step(self):
        return sys.modules["mujoco"].get_mjcb_control() == self.control


class Hooks:
    def __init__(self):
        import torch

        self.layer, self.weight = torch.nn.Identity(), torch.zeros(1, requires_grad=True)
        doubling = torch.nn.modules.module.register_module_forward_hook(lambda _, __, output: 2 * output)
        self.handles = [None, doubling, self.weight.register_hook(lambda gradient: 0 * gradient)]
        torch.manual_seed(0)
        self.normed = torch.nn.utils.parametrizations.spectral_norm(torch.nn.Linear(1, 1))

    def step(self):
        self.layer.register_forward_hook(lambda _, __, output: output + 1)
        if handle := self.handles.pop(0):
            handle.remove()
        output = self.layer(self.weight + 1)
        output.backward()
        return output.item(), self.weight.grad.item(), self.normed(output).item()


@pytest.mark.parametrize("cls", [Signals, Settings, Missing, Controlled, Hooks])
def test_what_an_actor_has_done_to_its_process_comes_back(cls):
    assert_checkpointed_exactly(cls)


class SavesItself(Signals):
    def __init__(self):
        import torch

        super().__init__()
        self.never_saved = (_ for _ in ())
        torch.nn.modules.module.register_module_forward_hook(lambda _, __, output: 2 * output)

    def step(self):
        return super().step(), sys.modules["torch"].nn.Identity()(1)

    def __upwell_save__(self):
        return self.heard

    def __upwell_restore__(self, heard):
        self.__init__()
        self.heard = heard


class SavesItsHooks(SavesItself):
    def __init__(self):
        super().__init__()
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)


@pytest.mark.parametrize("cls", [SavesItself, SavesItsHooks])
def test_an_actor_that_restores_itself_sets_its_own_handlers_and_hooks(cls):
    assert_checkpointed_exactly(cls)


class Registers:
    def __init__(self):
        mimetypes.add_type("model/weights", ".weights")

    def step(self):
        return mimetypes.guess_type("best.weights")


def test_an_actor_that_gives_a_library_what_cannot_be_read_back_is_not_pickled():
    assert_same_as_twin(Registers)
    assert any("add_type" in warning for warning in warnings())


LIBRARIES = {
    "closure": """
        def _sequence():
            last = 0

            def following():
                nonlocal last
                last += 1
                return last

            return following

        following = _sequence()
    """,
    "table": """
        _rates = dict.fromkeys(range(200), 0)

        def following():
            _rates[100] += 1
            return _rates[100]
    """,
    "thread": """
        import threading

        def _serve():
            threading.Event().wait()

        def start():
            threading.Thread(target=_serve, name="server", daemon=True).start()

        def following():
            return "server" in [each.name for each in threading.enumerate()]
    """,
}


class UsesLibrary:
    def __init__(self, folder):
        sys.path.append(folder)
        import installed

        getattr(installed, "start", int)()

    def step(self):
        import installed

        return installed.following()


@pytest.mark.parametrize("kind", LIBRARIES)
def test_nor_is_one_whose_library_keeps_state_in(kind, tmp_path):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "installed.py").write_text(textwrap.dedent(LIBRARIES[kind]))
    assert_same_as_twin(UsesLibrary, str(folder))
