"""Tells the calls that are known to change nothing, and so may be made again. Any other is taken to have an effect."""

from __future__ import annotations

import ast
import builtins
import contextlib
import functools
import inspect
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from types import CodeType, FrameType, FunctionType, MethodType, ModuleType
from typing import Any

from upwell._worker.steps.syntax_trees import name_of

_Function = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda
_Variables = Mapping[str, Any]
_UNKNOWN: Any = object()
_CHANGING_BUILTINS = {"next", "anext", "setattr", "delattr", "exec", "eval", "input", "open", "breakpoint", "exit"}
_COMPUTING = {"builtins", "math", "cmath", "statistics", "time", "datetime", "re", "textwrap", "copy", "itertools"}
_COMPUTING |= {
    "collections",
    "functools",
    "posixpath",
    "genericpath",
    "pathlib",
    "numpy",
    "scipy",
    "torch",
    "jax",
    "jaxlib",
}
"""Their functions only compute, but for those with one of the `_CHANGING` words."""
_CHANGING = (
    "rand",
    "seed",
    "save",
    "load",
    "set",
    "put",
    "fill",
    "copyto",
    "backward",
    "dropout",
    "normal",
    "multinomial",
)
_CHANGING_PARTS = {"random", "init", "optim", "distributed", "cuda", "utils", "distributions"}
_OTHERS = {"upwell.get", "upwell.put", "upwell.wait", "json.dumps", "json.loads", "dataclasses.asdict", "posix.getpid"}
_READING = frozenset(
    """get items keys values copy index count format join split strip startswith endswith lower upper replace encode
    decode mean sum std var min max argmax argmin abs any all round item tolist numpy cpu detach clone to float long
    astype reshape view flatten squeeze unsqueeze transpose clip clamp exp log sqrt pow dot size numel dim options
    total_seconds strftime exists""".split()  # noqa: SIM905
)
"""Methods of those packages' classes, and of the engine's."""
_DOUBTFUL = {"log", "replace"}
"""Unless their object is known."""
_IMMUTABLE = str, bytes, int, float, complex, tuple, frozenset, range, type(None)
_DISPLAYS = ast.List | ast.Dict | ast.Set | ast.ListComp | ast.DictComp | ast.SetComp | ast.Constant | ast.BinOp
_parse = functools.lru_cache(64)(ast.parse)


class Effects:
    def __init__(self, source_of: Callable[[CodeType], bytes | str | None]) -> None:
        """That gives the source of the user's code, and None for any other."""
        self._source_of, self._entered = source_of, set[CodeType]()

    def has_changed(self, callee: ast.expr, noted: Any, variables: _Variables) -> bool:
        """Whether a call that has returned may have. Its object has been `noted`, or else a callee with no name."""
        if isinstance(callee, ast.Name):
            return self._may_call_change(callee, variables, set())
        name = ast.Name("noted")
        callee = ast.Attribute(name, callee.attr) if isinstance(callee, ast.Attribute) else name
        return self._may_call_change(callee, {"noted": noted}, set())

    def _may_change(self, callee: Any, receiver: Any = _UNKNOWN) -> bool:
        """Whether a call of it may."""
        if isinstance(callee, functools.partial):
            return self._may_change(callee.func)
        if isinstance(callee, MethodType):
            return self._may_change(callee.__func__, callee.__self__)
        if isinstance(callee, staticmethod | classmethod):
            return self._may_change(callee.__func__)
        if isinstance(callee, FunctionType) and (node := self._node_of(callee.__code__)):
            return self._may_function_change(callee, node, receiver)
        if isinstance(callee, type):
            init = inspect.getattr_static(callee, "__init__")
            if isinstance(init, FunctionType) and self._node_of(init.__code__):
                return self._may_change(init)
            if issubclass(callee, BaseException | tuple) or hasattr(callee, "__dataclass_fields__"):
                return False
        if inspect.isbuiltin(callee):
            receiver = _UNKNOWN if callee.__self__ is None else callee.__self__
        name = getattr(callee, "__name__", None)
        if not isinstance(name, str):
            return True
        if receiver is not _UNKNOWN and not isinstance(receiver, ModuleType | type):
            is_known = _package_of(type(receiver)) in _COMPUTING | {"upwell"} or name == "options"
            return not (
                isinstance(receiver, _IMMUTABLE)
                or (is_known and name in _READING and (name != "get" or isinstance(receiver, Mapping)))
            )
        return _may_librarys_change(callee, name)

    def first_in(self, nodes: Iterable[ast.AST], variables: _Variables, own: set[str] | None = None) -> ast.AST | None:
        """Of these nodes. The objects in the variables that are its `own` are new."""
        return next((it for it in nodes if self._may_node_change(it, variables, own or set())), None)

    def first_before(self, frame: FrameType, line: int, inner: FrameType | None) -> ast.AST | None:
        """Of what a function may have done before it raised at this line, or before the `inner` one did."""
        function = self._node_of(frame.f_code)
        if function is None or isinstance(function, ast.Lambda):
            return None
        around = [
            it for it in _nodes_in(function) if isinstance(it, ast.stmt) and it.lineno <= line <= (it.end_lineno or 0)
        ]
        if not around:
            return None
        loops = [
            it for it in around if isinstance(it, ast.For | ast.AsyncFor | ast.While) and it.body[0].lineno <= line
        ]
        failed, unfinished = around[-1], set[ast.AST]()
        last = (loops[0].end_lineno or 0) if loops else line if hasattr(failed, "body") else (failed.end_lineno or 0)
        for node in () if loops else (it for it in ast.walk(failed) if getattr(it, "lineno", 0) <= last):
            is_entered = isinstance(node, ast.Call) and inner is not None and name_of(node) == inner.f_code.co_name
            is_stored = isinstance(getattr(node, "ctx", None), ast.Store)
            if is_entered or is_stored or node in (failed, getattr(failed, "value", None)):
                unfinished.add(node)
        nodes = (it for it in _nodes_in(function) if getattr(it, "lineno", 0) <= last and it not in unfinished)
        return self.first_in(nodes, frame.f_globals | dict(frame.f_locals), _own_of(function))

    def _node_of(self, code: CodeType) -> _Function | None:
        source = self._source_of(code)
        found = [
            it
            for it in (ast.walk(_parse(source)) if source else ())
            if isinstance(it, _Function) and getattr(it, "name", "<lambda>") == code.co_name
            if min(each.lineno for each in (it, *getattr(it, "decorator_list", ()))) == code.co_firstlineno
        ]
        return found[0] if len(found) == 1 else None

    def _may_function_change(self, function: FunctionType, node: _Function, receiver: Any) -> bool:
        if (code := function.__code__) in self._entered:
            return False
        variables = function.__globals__ | dict.fromkeys(
            (*code.co_varnames, *code.co_cellvars, *code.co_freevars), _UNKNOWN
        )
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            with contextlib.suppress(ValueError):
                variables[name] = cell.cell_contents
        if code.co_argcount and not isinstance(receiver, ModuleType):
            variables[code.co_varnames[0]] = receiver
        self._entered.add(code)
        try:
            return self.first_in(_nodes_in(node), variables, _own_of(node)) is not None
        finally:
            self._entered.remove(code)

    def _may_node_change(self, node: ast.AST, variables: _Variables, own: set[str]) -> bool:
        if isinstance(node, ast.Call):
            given = [*node.args, *(it.value for it in node.keywords)]
            is_given = any(
                self.is_effect(it, variables) or isinstance(value_of(it, variables), Iterator) for it in given
            )
            return is_given or self._may_call_change(node.func, variables, own) or is_told_to_change(node, variables)
        if isinstance(node, ast.Attribute | ast.Subscript) and not isinstance(node.ctx, ast.Load):
            return getattr(node.value, "id", None) not in own
        if isinstance(node, ast.AugAssign) and isinstance(node.target, ast.Name):
            return node.target.id not in own and not isinstance(value_of(node.target, variables, _UNKNOWN), _IMMUTABLE)
        if isinstance(node, ast.For | ast.comprehension):
            return isinstance(value_of(node.iter, variables), Iterator)
        return isinstance(node, ast.Await | ast.Global | ast.Nonlocal | ast.AsyncFor | ast.AsyncWith)

    def is_effect(self, argument: ast.expr, variables: _Variables) -> bool:
        """Whether it is a function that may change something, as in `map(simulate.remote, seeds)`."""
        if isinstance(argument, ast.Attribute) and argument.attr.startswith("remote"):
            return True
        return inspect.isroutine(value_of(argument, variables)) and self._may_call_change(argument, variables, set())

    def _may_call_change(self, callee: ast.expr, variables: _Variables, own: set[str]) -> bool:
        if isinstance(callee, ast.Attribute) and getattr(callee.value, "id", None) in own - {"self"}:
            return False
        if (value := value_of(callee, variables, _UNKNOWN)) is _UNKNOWN:
            return not (isinstance(callee, ast.Attribute) and callee.attr in _READING - _DOUBTFUL)
        return self._may_change(
            value, value_of(callee.value, variables, _UNKNOWN) if isinstance(callee, ast.Attribute) else _UNKNOWN
        )


def is_told_to_change(call: ast.Call, variables: _Variables) -> bool:
    """By its arguments, though its like only compute. A `get` with no key is a queue's."""
    outputs = [it.value for it in call.keywords if it.arg in ("out", "file", "inplace")]
    outputs += call.args[getattr(value_of(call.func, variables), "nin", len(call.args)) :]
    return any(name_of(it) not in ("stdout", "stderr") for it in outputs) or (name_of(call) == "get" and not call.args)


def value_of(node: ast.AST, variables: _Variables, unknown: object = None) -> Any:
    """Of a variable, or of an attribute or an item of one, if that can be had without running the user's code."""
    value = _UNKNOWN
    if isinstance(node, ast.Name):
        value = variables.get(node.id, vars(builtins).get(node.id, _UNKNOWN))
    elif isinstance(node, ast.Constant):
        value = node.value
    elif isinstance(node, ast.Attribute) and (owner := value_of(node.value, variables, _UNKNOWN)) is not _UNKNOWN:
        value = inspect.getattr_static(owner, node.attr, _UNKNOWN)
    elif isinstance(node, ast.Subscript) and type(items := value_of(node.value, variables)) in (list, tuple, dict):
        with contextlib.suppress(LookupError, TypeError):
            value = items[value_of(node.slice, variables)]
    return unknown if value is _UNKNOWN else value


def _may_librarys_change(function: Any, name: str) -> bool:
    module = getattr(function, "__module__", None) or ("numpy" if name in vars(sys.modules.get("numpy", sys)) else "")
    package = module.partition(".")[0]
    if package == "builtins":
        return name in _CHANGING_BUILTINS
    is_changing = name.endswith("_") or name.startswith(_CHANGING) or not _CHANGING_PARTS.isdisjoint(module.split("."))
    return f"{package}.{name}" not in _OTHERS and (package not in _COMPUTING or is_changing)


def _package_of(kind: type) -> str:
    return kind.__module__.partition(".")[0]


def _nodes_in(function: _Function) -> Iterator[ast.AST]:
    """The outer ones come first."""
    return (
        it for part in (function.body if isinstance(function.body, list) else [function.body]) for it in ast.walk(part)
    )


def _own_of(function: _Function) -> set[str]:
    """The variables that hold only what it has made."""
    made, others = set[str](), {it.arg for it in ast.walk(function.args) if isinstance(it, ast.arg)}
    for node in (it for it in _nodes_in(function) if isinstance(it, ast.Assign)):
        for target in node.targets:
            is_paired = isinstance(target, ast.Tuple) and isinstance(node.value, ast.Tuple)
            for name, value in zip(
                *(vars(it)["elts"] if is_paired else [it] for it in (target, node.value)), strict=False
            ):
                is_new = isinstance(value, _DISPLAYS) or name_of(value) in (
                    "list",
                    "dict",
                    "set",
                    "zeros",
                    "zeros_like",
                    "empty",
                )
                (made if is_new else others).add(getattr(name, "id", ""))
    return made - others | ({"self"} if getattr(function, "name", "") == "__init__" else set())
