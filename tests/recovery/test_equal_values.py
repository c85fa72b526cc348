"""A replay finds its history only if equal values have equal digests, however and wherever they were made."""

import collections
import dataclasses
import importlib
import weakref

import jax
import numpy as np
import pandas as pd
import pytest
import sklearn.ensemble
import torch

import upwell
from support import attempt, crash
from upwell._core.process import process
from upwell._core.serialization import dumps, loads, received
from upwell._native import digest


@pytest.fixture
def as_a_worker(monkeypatch):
    monkeypatch.setattr(process, "is_worker", True)


class Tags(set):
    pass


class Vertex:
    def __init__(self, name):
        self.name, self.neighbours = name, set()


def ring(names, way):
    vertices = {name: Vertex(name) for name in names[::way]}
    for name, following in zip(names, names[1:] + names[:1], strict=True):
        vertices[name].neighbours.add(vertices[following])
        vertices[following].neighbours.add(vertices[name])
    return set(vertices.values())


def in_litter(way, dtype, *values):
    array = np.full(len(values) * np.dtype(dtype).itemsize, way % 256, np.uint8).view(dtype)
    for name in array.dtype.names or ():
        array[name] = values
    if not array.dtype.names:
        np.add(values, 0, out=array, dtype=dtype)
        array.view(np.uint8).reshape(len(values), -1)[:, 10:] = way % 256
    return array


def trained(number):
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(2, 3), torch.nn.BatchNorm1d(3))
    optimizer = torch.optim.Adam(model.parameters())
    model(torch.rand(4, 2) * number).square().sum().backward()
    optimizer.step()
    return model, optimizer, model.state_dict(), optimizer.state_dict()


def table(number, way):
    columns = {"a": [1.0, number], "b": ["x", "y"], "c": [3.0, 4.0], "d": pd.to_datetime([1, 2])}
    if way > 0:
        return pd.DataFrame(columns)
    frame = pd.DataFrame({"a": columns.pop("a")})
    for name, column in columns.items():
        frame[name] = column
    frame.describe()
    return frame


def corner(number, way):
    whole = torch.full((3, 4), way * 7.0)
    whole[1] = number
    return whole[1]


def grid(number):
    return np.arange(6.0).reshape(2, 3) * number


RECORD = np.dtype([("flag", "u1"), ("size", "f8")], align=True)
SEEDED = {"random_state": 0, "n_estimators": 2, "bootstrap": False}

# Each is made from a number, in one of two ways that should make no difference.
VALUES = {
    "dict": lambda number, way: dict([("a", 0), ("b", 0)][:: 1 if number == 1 else -1]),
    "subclass of set": lambda number, way: Tags([0, 8, 16 * number][::way]),
    "weak set": lambda number, way: weakref.WeakSet([int, str, bytes, float, list][: 3 + number][::way]),
    "graph hashed by address": lambda number, way: ring([*range(20), -number], way),
    "ordered dict": lambda number, way: collections.OrderedDict([("a", 0), ("b", 0)][:: 1 if number == 1 else -1]),
    "strided array": lambda number, way: grid(number) if way > 0 else grid(number).repeat(2, 1)[:, ::2],
    "array in Fortran's order": lambda number, way: grid(number).copy("C" if way > 0 else "F"),
    "array with moved axes": lambda number, way: np.full((2, 3, 4), number).transpose(1, 0, 2).copy("KC"[way > 0]),
    "dates": lambda number, way: np.full((2, 3), number, "M8[s]", "C" if way > 0 else "F"),
    "records": lambda number, way: in_litter(way, RECORD, 1, number),
    "record": lambda number, way: in_litter(way, RECORD, number)[0],
    "record array": lambda number, way: in_litter(way, RECORD, 1, number).view(np.recarray),
    "long doubles": lambda number, way: in_litter(way, np.longdouble, 1, number),
    "table": table,
    "rows of a table": lambda number, way: table(number, way).iloc[::-1],
    "typed columns": lambda number, way: table(number, way).astype({"a": "Int64", "b": "category"}),
    "column": lambda number, way: table(number, way)["a"],
    "forest": lambda number, way: sklearn.ensemble.RandomForestRegressor(**SEEDED).fit([[0], [1]], [0, number]),
    "tensor": lambda number, way: torch.ones(4) * number,
    "empty tensor": lambda number, way: torch.ones(0, number),
    "bfloat16": lambda number, way: torch.tensor(number, dtype=torch.bfloat16),
    "corner of a tensor": corner,
    "transposed tensor": lambda number, way: torch.from_numpy(grid(number).copy("C" if way > 0 else "F")),
    "expanded tensor": lambda number, way: torch.tensor([number]).expand(9, 9),
    "sparse tensor": lambda number, way: (torch.eye(3) * number).to_sparse(),
    "tensor's generator": lambda number, way: torch.Generator().manual_seed(number),
    "model and optimizer": lambda number, way: trained(number),
    "JAX": lambda number, way: {"weights": jax.numpy.ones(3) * number, "key": jax.random.key(number)},
}


@pytest.mark.parametrize("make", VALUES.values(), ids=VALUES)
def test_equal_values_have_equal_digests_and_others_do_not(as_a_worker, make):
    one, same, other = make(1, 1), make(1, -1), make(2, 1)
    assert digest(dumps(one)) == digest(dumps(same)) != digest(dumps(other))
    assert digest(dumps(loads(received(dumps(same))))) == digest(dumps(one))


def test_a_closure_and_its_classes_do_not_depend_on_what_else_the_process_has_done(as_a_worker):
    import xml

    @dataclasses.dataclass
    class Point:
        x: int

    def make():
        return Point, xml.dom.pulldom

    before = digest(dumps(make))
    dumps(Point(1)), importlib.import_module("xml.dom.pulldom")
    assert digest(dumps(make)) == before


def test_tensors_and_strided_arrays_arrive_writable_and_laid_out_as_they_were(as_a_worker):
    image, strided = torch.rand(1, 2, 3, 4).to(memory_format=torch.channels_last), grid(1)[:, ::2]
    sent = image, torch.nn.Parameter(torch.ones(2)), strided, grid(1).T
    tensor, parameter, array, transposed = loads(received(dumps(sent)))
    assert tensor.equal(image) and tensor.stride() == image.stride() and tensor.resize_(100).numel() == 100
    assert type(parameter) is torch.nn.Parameter and parameter.requires_grad
    assert array.flags.writeable and (array == strided).all() and transposed.flags.f_contiguous


def test_a_rerun_task_does_not_send_its_values_again(testbed, tmp_path):
    @upwell.remote
    class Inbox:
        def __init__(self):
            self.names = []

        def take(self, name, _value):
            self.names.append(name)
            return self.names

    names = ["tensor", "corner of a tensor", "model and optimizer", "graph hashed by address"]
    makers = {name: VALUES[name] for name in names}

    @upwell.remote
    def send(inbox):
        for name, make in makers.items():
            taken = upwell.get(inbox.take.remote(name, [make(1, 1), upwell.put(make(2, 1))]))
        if attempt(tmp_path / "attempts") == 1:
            crash()
        return taken

    assert upwell.get(send.remote(Inbox.remote())) == names
