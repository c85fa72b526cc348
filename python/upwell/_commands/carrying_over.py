"""Says what of an edit could not be carried over to the processes of a job that is under way."""

from __future__ import annotations

import ast
import builtins
import contextlib
import inspect
from collections.abc import Iterable, Iterator
from types import CodeType

from upwell._commands.reentry import places, repeats
from upwell._core.pauses import Place
from upwell._worker.steps import edited_file

_Function = ast.FunctionDef | ast.AsyncFunctionDef
_Definition = _Function | ast.ClassDef
_CONSTRUCTORS = "__init__", "__new__", "__post_init__"
_KINDS = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR


def obstacles_in(
    before: bytes, source: bytes, *, is_script: bool, running: set[str], place: Place | None = None
) -> list[str]:
    """`running` has the qualified names of its functions that may be on the script's stack. `place` is where the
    script has raised, if that is in this file."""
    if place:
        running = running - {".".join(place.names), *place.names[-1:]}
    old, new = ast.parse(before), ast.parse(source)
    was, now = dict(_definitions_in(old.body)), dict(_definitions_in(new.body))
    found = [it for name in was if name in now for it in _of_definition(name, was[name], now[name], running)]
    found += _of_code(*(compile(tree, "", "exec", dont_inherit=True) for tree in (old, new)))
    changed = edited_file.changed_variables(old, new)
    for name, node in was.items():
        if name.rpartition(".")[2] in _CONSTRUCTORS and (used := changed & edited_file.names_read_in(node)):
            found.append(f"{min(used)}: {name} has used its former value")
    if is_script:
        found += _of_script(new, was, now)
    if is_script and not (place and not place.names):
        found += _of_statements(old, new)
    found += _of_place(place, source) if place else ()
    return list(dict.fromkeys(found))


def _definitions_in(body: list[ast.stmt], prefix: str = "") -> Iterator[tuple[str, _Definition]]:
    for node in body:
        if isinstance(node, _Definition):
            yield prefix + node.name, node
            if isinstance(node, ast.ClassDef):
                yield from _definitions_in(node.body, f"{prefix}{node.name}.")
                # So that its methods can tell.
                for method in node.body:
                    vars(method)["is_remote"] = _is_remote(node)


def _is_remote(node: _Definition) -> bool:
    return bool(vars(node).get("is_remote")) or any("remote" in ast.unparse(it) for it in node.decorator_list)


def _differ(old: Iterable[ast.AST], new: Iterable[ast.AST]) -> bool:
    return list(map(ast.dump, old)) != list(map(ast.dump, new))


def _of_definition(name: str, old: _Definition, new: _Definition, running: set[str]) -> Iterator[str]:
    if _differ(old.decorator_list, new.decorator_list):
        yield f"{name}: its decorators have been applied already"
    elif isinstance(old, ast.ClassDef) or isinstance(new, ast.ClassDef):
        if type(old) is not type(new) or _differ(getattr(old, "bases", []), getattr(new, "bases", [])):
            yield f"{name}: its instances keep the bases that it had"
    elif ast.dump(old) != ast.dump(new):
        if old.name in _CONSTRUCTORS:
            yield f"{name}: it has run already. Give living instances an attribute by their class, or by --run"
        if running & {name, old.name}:  # Python 3.10 knows only the last part.
            yield f"{name}: the script may be in the middle of it"
        if _is_remote(new) and _parameters(old) != _parameters(new):
            yield f"{name}: its callers keep the parameters that it had"


def _parameters(function: _Function) -> object:
    it = function.args
    names = [[each.arg for each in kind] for kind in (it.posonlyargs, it.args, it.kwonlyargs)]
    return names, bool(it.vararg), bool(it.kwarg), len(it.defaults), [each is None for each in it.kw_defaults]


def _of_code(old: CodeType, new: CodeType) -> Iterator[str]:
    for code in edited_file.codes_in(old):
        name = edited_file.name_of(code)
        namesakes = [it for it in edited_file.codes_in(new) if edited_file.name_of(it) == name]
        # An inner function is made anew by the function that has it, and one that exists already is reported.
        if len(namesakes) == 1 and "<" not in name:
            if namesakes[0].co_flags & _KINDS != code.co_flags & _KINDS:
                yield f"{name}: it has come to yield or await, or has ceased to"
            if len(namesakes[0].co_freevars) != len(code.co_freevars):
                yield f"{name}: it has come to use `super()` or another function's variable, or has ceased to"


def _of_place(place: Place, source: bytes) -> list[str]:
    try:
        old, new = (places.scope_of(places.parse(it), place.names) for it in (place.source, source))
        return places.follow(old, new, place.path)[1]
    except places.LostError as why:
        return [str(why)]


def repeats_of(place: Place, source: bytes | str) -> list[str]:
    """What the failed statement would do a second time."""
    with contextlib.suppress(places.LostError):
        old, new = (places.scope_of(places.parse(it), place.names) for it in (place.source, source))
        after, rest = places.block_at(old, place.path)[1:], places.block_at(new, places.follow(old, new, place.path)[0])
        return list(dict.fromkeys(repeats.obstacles_in(place.deeds, after, rest)))
    return []


def passed_part(place: Place, source: bytes) -> bytes:
    """Of a script that has raised among its own statements: those that have ended."""
    old, new = places.parse(place.source), places.parse(source)
    with contextlib.suppress(places.LostError, IndexError):
        (_, index), *_ = places.follow(old, new, place.path)[0]
        return b"".join(source.splitlines(keepends=True)[: new.body[index].lineno - 1])
    return source


def _of_statements(old: ast.Module, new: ast.Module) -> Iterator[str]:
    statements = _own_statements(old), _own_statements(new)
    former = set(map(ast.dump, statements[0]))
    if _differ(*statements):
        line = next((f"line {it.lineno}" for it in statements[1] if ast.dump(it) not in former), "a line that is gone")
        yield f"{line}: the script's own statements are not run again"


def _of_script(new: ast.Module, was: dict[str, _Definition], now: dict[str, _Definition]) -> Iterator[str]:
    """Its functions travel with those of its globals that they had named."""
    bound = edited_file.names_in(new.body)
    repeatable = edited_file.names_in(plain := edited_file.repeatable_in(new)) | set(vars(builtins))
    for name, node in now.items():
        if name not in was and "." not in name and node not in plain:
            yield f"{name}: a script can gain plain functions, but no class or decorated function"
        elif isinstance(node, _Function) and _is_remote(node):
            had = edited_file.names_read_in(was[top]) if (top := name.partition(".")[0]) in was else set()
            own = edited_file.names_in(node.body) | {it.arg for it in ast.walk(node) if isinstance(it, ast.arg)}
            named = {it.id for it in ast.walk(node) if isinstance(it, ast.Name)}
            for lacking in sorted((named & bound) - had - own - repeatable - {top}):
                yield f"{name}: the script's {lacking} was not sent with it"


def _own_statements(script: ast.Module) -> list[ast.stmt]:
    repeatable = edited_file.repeatable_in(script)
    return [it for it in script.body if it not in repeatable and not isinstance(it, _Definition)]
