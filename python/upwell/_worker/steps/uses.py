"""Follows an edited function or variable back through all that may use it, to what would keep the old one."""

from __future__ import annotations

import ast
import builtins
import enum
import functools
import itertools
import os
from collections.abc import Iterator
from typing import NamedTuple

from upwell._core import pauses
from upwell._worker.steps.edited_file import defaults_in, names_in
from upwell._worker.steps.syntax_trees import (
    Definition,
    File,
    Function,
    Scope,
    Sources,
    ancestors_of,
    is_remote,
    is_remote_code,
    module_name_of,
    name_of,
    names_of,
    parent_of,
    root_of,
    scopes_of,
)

CONSTRUCTORS = "__init__", "__new__", "__post_init__", "__init_subclass__", "__set_name__"
_PLAIN_SPECIAL_METHODS = "__call__", "__getitem__", "__repr__", "__str__", "__enter__", "__exit__", "__ray_shutdown__"
_PROPERTIES = "property", "setter", "getter", "deleter"
_TRANSPARENT = {*_PROPERTIES, "staticmethod", "classmethod", "abstractmethod", "override", "final", "wraps", "partial"}
_TRANSPARENT |= {"contextmanager", "asynccontextmanager", "remote", "method", "unrecorded"}
_TRANSPARENT |= {"no_grad", "enable_grad", "inference_mode", "autocast", "main", "command", "option", "argument"}
"""Wrappers that call their function each time. The last four are those of Hydra and Click."""
_CACHES, _THREADS = ("cache", "lru_cache", "cached_property"), ("Thread", "Timer", "start_new_thread")
_TRACERS = r"jit\b|\bpmap\b|(?<!re)\.compile\b|tf\.function|CUDAGraph|make_graphed"
_TRACED_METHODS = "forward", "__call__", "setup", "call"
_COMMANDS = r"""sys\.executable|["']python[\d.]*[ "']"""
_SUBMITTING = "remote", "remote_many", "options"
_CARRIERS = (
    ast.Subscript | ast.List | ast.Tuple | ast.Set | ast.Dict | ast.IfExp | ast.BoolOp | ast.Starred | ast.keyword
)
_CARRIERS |= ast.ListComp | ast.DictComp | ast.GeneratorExp | ast.NamedExpr
_HOLDING: dict[object, str] = {("lifetime", "detached"): pauses.DETACHED, ("deterministic", True): pauses.DETERMINISTIC}
_CHILDREN = r"""\bfork\(|["'](spawn|forkserver)["']"""
"""A child that is spawned later reads the script from its file."""
_CONTAINERS_METHODS = {name for kind in (dict, list, set, str) for name in dir(kind)}
_COMMAND = "a Python command of"


class Kind(enum.Enum):
    FUNCTION = enum.auto()
    VALUE = enum.auto()
    """To read it is to use it, as with a variable or a property."""
    ALIAS = enum.auto()
    FACTORY = enum.auto()
    """It returns such a function."""


class Name(NamedTuple):
    word: str
    file: File
    scope: Scope | None
    """That binds it. None is for an attribute of any object."""
    kind: Kind
    definition: Function | None = None

    @staticmethod
    def of(file: File, node: Function, kind: Kind = Kind.FUNCTION) -> Name:
        is_property = any(name_of(it) in _PROPERTIES for it in node.decorator_list)
        return Name(node.name, file, scopes_of(node)[0], Kind.VALUE if is_property else kind, node)


class Progress(NamedTuple):
    """How far the job has come."""

    running: frozenset[tuple[str, str]] = frozenset()
    """The file and the qualified name of each function that may be on the script's stack."""
    bound: frozenset[str] | None = None
    """The script's globals, if they are known."""
    holders: frozenset[tuple[str, str]] = frozenset()
    """As `Notes.holders` has them."""
    place: pauses.Place | None = None
    """With the path that the submitter had."""
    line: int = 0
    """Of that place."""

    def has_raised_in(self, file: File, scope: Scope) -> bool:
        names = () if isinstance(scope, ast.Module) else names_of(scope)
        return bool(self.place and (self.place.file, self.place.names) == (file.path, names))

    def is_running(self, file: File, node: Definition) -> bool:
        names = {name.replace(".<locals>", "") for path, name in self.running if path == file.path}
        # Python 3.10 knows only the last part.
        return self.has_raised_in(file, node) or not names.isdisjoint((".".join(names_of(node)), node.name))


class _Use(NamedTuple):
    file: File
    node: ast.AST
    """The expression whose value is the function, or the one that reads the variable."""
    runs: bool = False
    taker: ast.Call | None = None
    """It is given to this."""
    is_submitted: bool = False
    others: tuple[Name, ...] = ()
    """By which it is known from here on."""


class Uses:
    def __init__(self, sources: Sources, progress: Progress) -> None:
        self._sources, self._progress = sources, progress

    def obstacle_to(self, name: Name) -> str | None:
        """Why some part of the job would go on as before an edit of this."""
        return next(self.keepers_of(name), None) or next(self._holders_of(name), None)

    def imports_of(self, edited: Name) -> Iterator[str]:
        """Where it has been used as a file was imported."""
        uses = (use for _, found in self._spread(edited, follows_submissions=False) for use in found)
        ran = (it for it in uses if it.runs and self._has_run_for_good(it, is_value=False))
        return (f"it has been used at {it.file.at(it.node)}, which is not run again" for it in ran)

    def is_transparent(self, file: File, decorator: ast.expr) -> bool:
        if isinstance(decorator, ast.Call) and name_of(decorator) == "partial" and decorator.args:
            return self.is_transparent(file, decorator.args[0])
        word, callee = name_of(decorator), decorator.func if isinstance(decorator, ast.Call) else decorator
        own = [it for it in self._sources.nodes_named(word, file.path) if isinstance(it[1], Definition)]
        if (word in _TRANSPARENT and (word != "main" or file.library_of(callee))) or self._makes_remote(file, callee):
            return True
        return bool(own) and not file.library_of(callee) and all(_keeps_nothing(*it) for it in own)

    def _makes_remote(self, file: File, callee: ast.expr) -> bool:
        """Whether it is `remote(num_cpus=0)` or the like, or a name for that."""
        named = self._sources.nodes_named(name_of(callee), file.path) if not isinstance(callee, ast.Call) else ()
        stored = [it for _, it in named if isinstance(getattr(it, "ctx", None), ast.Store)]
        values = [getattr(parent_of(it), "value", None) for it in stored] or [callee]
        return all(isinstance(it, ast.Call) and name_of(it) == "remote" and not it.args for it in values)

    def keepers_of(self, edited: Name) -> Iterator[str]:
        """Of its results, of a trace of it, or of a run of it that does not end."""
        for name, uses in self._spread(edited, follows_submissions=False):
            user = ".".join(names_of(name.definition)) if name.definition else name.word
            it = "it" if name == edited else f"it is used by {user}, which"
            if (
                (node := name.definition)
                and name.kind is not Kind.FACTORY
                and not self._progress.is_running(name.file, node)
            ):
                if node.name in CONSTRUCTORS:
                    yield f"{it} has run already. Give living instances an attribute by their class, or by --run"
                elif (
                    name == edited
                    and node.name.startswith("__")
                    and node.name.endswith("__")
                    and node.name not in _PLAIN_SPECIAL_METHODS
                ):
                    yield "Python calls it unseen, and what it has given may have been kept"
                for decorator in (each for each in node.decorator_list if not self.is_transparent(name.file, each)):
                    yield f"{it} has @{ast.unparse(decorator)}, and that may keep a trace or a result"
                if node.name in _TRACED_METHODS and isinstance(name.scope, ast.ClassDef) and self._traces:
                    yield f"{it} may have been traced"
            for use in uses:
                at, is_edited = use.file.at(use.node), name == edited
                if use.taker and self._may_keep(use.file, use.taker, is_direct=is_edited):
                    yield f"{it} is given to {ast.unparse(use.taker.func)} at {at}, and that may keep the old one"
                elif use.runs and self._has_run_for_good(use, is_value=is_edited and not name.definition):
                    yield f"{it} has been used at {at}, which is not run again"
                elif use.runs and (why := self._why_left_behind(use)):
                    yield f"{it} has been used at {at}, and {why}"
            if name == edited and (why := self._why_under_way(name)):
                yield why

    def _why_left_behind(self, use: _Use) -> str | None:
        """Its user may run on for good, in a loop that does not come by here."""
        user = next((it for it in scopes_of(use.node) if isinstance(it, Function)), None)
        if user is None or any(not any(map(_is_loop, list(ast.walk(it))[1:])) for it in _loops_around(use.node, user)):
            return None
        return self._why_under_way(Name.of(use.file, user))

    def _why_under_way(self, name: Name) -> str | None:
        """As a generator, or as the loop of a thread or of a task."""
        node = name.definition
        if not node or self._progress.is_running(name.file, node) or not (_yields(node) or _loops_for_good(node)):
            return None
        uses = list(self._uses_of(name))
        for use in uses:
            if _yields(node) and not self._ends_with_its_step(use):
                return f"the generator that it makes at {use.file.at(use.node)} may be under way"
            if _is_left_looping(node, use):
                return f"the loop that is started at {use.file.at(use.node)} may be under way"
        bases = getattr(name.scope, "bases", ())
        is_called_back = not uses or any(name_of(it) in ("Thread", "Process") for it in bases)
        return "a library may be running it" if bases and is_called_back and not is_remote_code(node) else None

    def may_travel(self, edited: Name) -> bool:
        """Whether a function of the script may be run by others."""
        return any(
            isinstance(name.scope, ast.ClassDef)
            or is_remote_code(name.definition)
            or any(it.is_submitted for it in uses)
            for name, uses in self._spread(edited, follows_submissions=False)
            if name.definition and not self._progress.is_running(name.file, name.definition)
        )

    def _holders_of(self, edited: Name) -> Iterator[str]:
        """The processes that take no edits. Any object or function may have been passed to one."""
        for kind, holder in self._holders:
            for name, uses in self._spread(edited, follows_submissions=kind not in (pauses.CHILD, _COMMAND)):
                if name.definition and self._progress.is_running(name.file, name.definition):
                    continue
                is_remote_only = name.definition is not None and is_remote_code(name.definition)
                is_method = isinstance(name.scope, ast.ClassDef)
                is_passed = any(it.others or (it.taker and not _is_builtin(it.taker)) for it in uses)
                is_importable = kind == _COMMAND and name.file.path != self._sources.script and not is_remote_only
                is_its_own = getattr(name.scope, "name", None) == holder
                if is_its_own or is_passed or is_importable or (is_method and not is_remote(name.scope)):
                    yield f"{f'{kind} {holder}'.strip()} may use it, and takes no edits"

    @functools.cached_property
    def _holders(self) -> list[tuple[str, str]]:
        """Those that there are, and those that the source may go on to make."""
        matching = self._sources.matching
        runners = set(matching(r"subprocess|os\.(system|popen|exec|spawn)")) & set(matching(_COMMANDS))
        found = {*self._progress.holders, *((_COMMAND, os.path.basename(it)) for it in runners)}
        found.update((pauses.CHILD, "") for _ in matching(_CHILDREN))
        found.update(it for path in matching("detached|deterministic") for it in _holders_in(self._sources[path]))
        return sorted(found)

    @functools.cached_property
    def _traces(self) -> bool:
        return any(self._sources.matching(_TRACERS))

    def _may_keep(self, file: File, taker: ast.Call, *, is_direct: bool) -> bool:
        word = name_of(taker)
        if word in _CACHES or (word in _THREADS and is_direct):
            return True
        is_known = file.library_of(taker.func) or _is_builtin(taker)
        return word not in _TRANSPARENT and (file.is_foreign(taker.func) or (self._traces and not is_known))

    def _has_run_for_good(self, use: _Use, *, is_value: bool) -> bool:
        """At an import, or in the script ahead of where it is."""
        scopes, ancestors = scopes_of(use.node), [it for it, _ in ancestors_of(use.node)]
        function = next((it for it in scopes if isinstance(it, Function)), None)
        if function is None and use.file.path != self._sources.script:
            return not any(isinstance(it, ast.If) and "__main__" in ast.unparse(it.test) for it in ancestors)
        if function and not self._progress.is_running(use.file, function):
            return False
        scope = function or use.file.tree
        is_ahead = self._progress.has_raised_in(use.file, scope) and vars(use.node)["lineno"] >= self._progress.line
        if is_ahead or _loops_around(use.node, scope):
            return False
        way = ancestors[: ancestors.index(scope)]
        if is_value or any(isinstance(it, Definition | ast.ImportFrom) for it in way):
            return True
        # What a loop has gone on to compute anew is no more than an earlier round's.
        word, statement = name_of(use.node), next(it for it in way if isinstance(it, ast.stmt))
        if any(scopes_of(it)[0] is scope and _loops_around(it, scope) for it in use.file.by_word.get(word, ())):
            return False
        if any(self._enters_running(it) for it in way):
            return True
        if not isinstance(statement, ast.Assign | ast.AnnAssign | ast.For | ast.With):
            return False
        if function:
            later = (it for it in ast.walk(function) if getattr(it, "lineno", 0) >= statement.lineno)
            goes_on = any(isinstance(it, ast.For | ast.While) or self._enters_running(it) for it in later)
            return goes_on or self._progress.has_raised_in(use.file, function)
        return self._progress.bound is None or not self._progress.bound.isdisjoint(names_in([statement]))

    def _enters_running(self, node: ast.AST) -> bool:
        running = {name.rpartition(".")[2] for _, name in self._progress.running}
        return isinstance(node, ast.Call) and name_of(node) in running

    def _ends_with_its_step(self, use: _Use) -> bool:
        """Of a generator."""
        if use.is_submitted:
            return True
        call = parent_of(use.node)
        while isinstance(reader := parent_of(call), ast.Call) and name_of(reader) in ("enumerate", "zip"):
            call = reader
        is_drained = isinstance(reader, ast.Call) and name_of(reader) in ("list", "sum", "tuple", "dict", "sorted")
        if not use.runs or not (is_drained or isinstance(reader, ast.For | ast.comprehension | ast.withitem)):
            return False
        scope = scopes_of(call)[0]
        is_in_step = isinstance(scope, Function) and not (_yields(scope) or self._progress.is_running(use.file, scope))
        return is_drained or is_in_step

    def _spread(self, edited: Name, *, follows_submissions: bool) -> Iterator[tuple[Name, list[_Use]]]:
        """It, and all that uses it. What the script is in the middle of has yet to give a result."""
        found, seen = [edited], {edited}
        for name in found:
            is_running = name.definition and self._progress.is_running(name.file, name.definition)
            uses = [] if is_running else list(self._uses_of(name))
            yield name, uses
            for use in uses:
                user = next((it for it in scopes_of(use.node) if isinstance(it, Function)), None)
                is_used = use.runs or (use.is_submitted and follows_submissions)
                more = [*use.others, *([Name.of(use.file, user)] if user and is_used else [])]
                found += [it for it in dict.fromkeys(more) if it not in seen]
                seen.update(more)

    def _uses_of(self, name: Name) -> Iterator[_Use]:
        for file, node in self._sources.nodes_named("getattr", name.file.path):
            if isinstance(call := parent_of(node), ast.Call) and _may_look_up(call, name):
                yield _use_of(file, call, name.kind)
        for file, node in self._sources.nodes_named(name.word, name.file.path):
            if isinstance(node, ast.alias) and isinstance(name.scope, ast.Module):
                others = (name._replace(word=node.asname, file=file, scope=file.tree),) if node.asname else ()
                is_own = isinstance(parent_of(node), ast.ImportFrom) and not _is_librarys(file, node)
                yield from [_Use(file, node, runs=name.kind is Kind.VALUE, others=others)] * is_own
            elif isinstance(node, ast.Name | ast.Attribute) and _may_mean(file, node, name):
                use = _use_of(file, node, name.kind)
                if use.taker and self._makes_remote(file, use.taker.func):
                    use = _Use(file, use.node, is_submitted=True)
                use = use._replace(others=(*use.others, *self._parameters_given(use)))
                # Many objects have data under the name of another's method, and an actor's are called by `remote`.
                is_doubtful = (
                    isinstance(name.scope, ast.ClassDef) and isinstance(node, ast.Attribute) and not _is_self(node)
                )
                is_called = name.kind is Kind.VALUE or getattr(parent_of(node), "func", None) is node
                is_traced = use.taker is not None and self._traces and file.is_foreign(use.taker.func)
                if (
                    is_doubtful
                    and name.word in _CONTAINERS_METHODS
                    and not use.is_submitted
                    and not _may_be_of(file, node, name)
                ):
                    continue
                if not is_doubtful or use.is_submitted or (not is_remote(name.scope) and (is_called or is_traced)):
                    yield use

    def _parameters_given(self, use: _Use) -> Iterator[Name]:
        """Of the job's own functions and constructors, remote or not."""
        if not (call := use.taker) or use.file.library_of(call.func):
            return
        callee = call.func
        while isinstance(callee, ast.Call) or (isinstance(callee, ast.Attribute) and callee.attr in _SUBMITTING):
            is_wrapped = isinstance(callee, ast.Call) and name_of(callee) == "remote" and callee.args
            callee = (callee.args[0] if is_wrapped else callee.func) if isinstance(callee, ast.Call) else callee.value
        for file, node in self._sources.nodes_named(name_of(callee), use.file.path):
            if isinstance(node, ast.ClassDef):
                takers = [it for it in node.body if isinstance(it, Function) and it.name == "__init__"]
                # A base's, or a dataclass's.
                fields = (name for it in node.body if isinstance(it, ast.AnnAssign) for name in names_in([it]))
                yield from (Name(it, file, None, Kind.ALIAS) for it in fields)
                for base in () if takers else node.bases:
                    yield from self._parameters_given(
                        _Use(file, use.node, taker=ast.Call(base, call.args, call.keywords))
                    )
            else:
                takers = [node] if isinstance(node, Function) else []
            yield from (
                Name(it, file, taker, Kind.ALIAS) for taker in takers for it in _parameters_for(use.node, call, taker)
            )


def _parameters_for(argument: ast.AST, call: ast.Call, function: Function) -> list[str]:
    """All of them, if the call does not show which."""
    every = [it.arg for it in ast.walk(function.args) if isinstance(it, ast.arg)]
    positional = [it.arg for it in (*function.args.posonlyargs, *function.args.args) if it.arg not in ("self", "cls")]
    if isinstance(argument, ast.keyword):
        return [argument.arg] if argument.arg and argument.arg in every else every
    place = next((at for at, it in enumerate(call.args) if it is argument), len(positional))
    is_plain = place < len(positional) and not any(isinstance(it, ast.Starred) for it in call.args)
    return [positional[place]] if is_plain else every


def _may_be_of(file: File, method: ast.AST, name: Name) -> bool:
    """For a method that a dict has too: whether its object is named after that class, or is made by a call."""
    word = name_of(vars(method)["value"])
    values = [
        getattr(parent_of(it), "value", None)
        for it in file.by_word.get(word, ())
        if isinstance(getattr(it, "ctx", None), ast.Store)
    ]
    is_made = any(
        isinstance(it, ast.Call)
        and not (file.library_of(it.func) or _is_builtin(it) or name_of(it) in _CONTAINERS_METHODS)
        for it in values
    )
    return is_made or (
        bool(word.strip("_"))
        and word.replace("_", "").removesuffix("s").lower() in getattr(name.scope, "name", "").lower()
    )


def _is_loop(node: ast.AST) -> bool:
    return isinstance(node, ast.For | ast.AsyncFor | ast.While)


def _loops_around(node: ast.AST, scope: Scope) -> list[ast.AST]:
    """Those that evaluate it in each round."""
    way = itertools.takewhile(lambda it: it[0] is not scope, ancestors_of(node))
    return [it for it, child in way if _is_loop(it) and child is not getattr(it, "iter", None)]


def _loops_for_good(function: Function) -> bool:
    return any(
        isinstance(it, ast.While | ast.AsyncFor) or name_of(getattr(it, "iter", it)) in ("count", "cycle", "iter")
        for it in ast.walk(function)
        if _is_loop(it)
    )


def _is_librarys(file: File, alias: ast.alias) -> bool:
    return bool(file.library_of(ast.Name(alias.asname or alias.name)))


def _may_look_up(getting: ast.Call, name: Name) -> bool:
    """As `getattr(rewards, settings.reward)` may any function of that module."""
    owner, key, *_ = *getting.args, None, None
    if owner is None or isinstance(key, ast.Constant):
        return getattr(key, "value", None) == name.word
    if isinstance(name.scope, ast.ClassDef):
        return name_of(owner) == "self" and name.scope in scopes_of(getting)
    return isinstance(name.scope, ast.Module) and name_of(owner) == module_name_of(name.file.path)


def _may_mean(file: File, node: ast.Name | ast.Attribute, name: Name) -> bool:
    if not isinstance(node.ctx, ast.Load) or file.library_of(node):
        return False
    scopes = scopes_of(node)
    if isinstance(node, ast.Name):
        binder = next((it for it in scopes if isinstance(it, Function) and node.id in _locals_of(it)), file.tree)
        is_imported = isinstance(name.scope, ast.Module) and not file.imports.keys().isdisjoint((node.id, "*"))
        return name.scope in (binder, scopes[0]) or (is_imported and (binder is file.tree or node.id in file.imports))
    if not isinstance(name.scope, ast.ClassDef):
        return name.scope is None or (isinstance(name.scope, ast.Module) and root_of(node) in file.imports)
    owner = next((it for it in scopes if isinstance(it, ast.ClassDef)), None)
    if not (owner and _is_self(node)) or owner is name.scope:
        return True
    return any(not its.library_of(base) for its, cls in ((file, owner), (name.file, name.scope)) for base in cls.bases)


def _use_of(file: File, node: ast.AST, kind: Kind) -> _Use:
    """Follows a function to where it is called, given away or given a name."""
    while True:
        parent = parent_of(node)
        is_callee = isinstance(parent, ast.Call) and parent.func is node
        if kind is Kind.FACTORY and is_callee:
            node, kind = parent, Kind.ALIAS
        elif isinstance(parent, ast.Attribute) and parent.attr in _SUBMITTING and kind is not Kind.VALUE:
            return _Use(file, node, is_submitted=True)
        elif kind is Kind.VALUE or is_callee or isinstance(parent, ast.Attribute | Definition):
            if (inner := _lambda_around(node)) is None:
                return _Use(file, node, runs=True)
            node, kind = inner, Kind.ALIAS
        elif isinstance(parent, _CARRIERS) or (
            isinstance(parent, ast.Call) and name_of(parent) in ("partial", "put", "dict")
        ):
            node = parent
        elif isinstance(parent, ast.Call):
            is_sent = name_of(parent) in _SUBMITTING
            return _Use(file, node, runs=not is_sent, taker=parent, is_submitted=is_sent)
        else:
            return _Use(file, node, others=tuple(_names_given_by(file, parent, node)))


def _names_given_by(file: File, parent: ast.AST, node: ast.AST) -> Iterator[Name]:
    scope = scopes_of(node)[0]
    if isinstance(parent, ast.Return) and isinstance(scope, Function):
        yield Name.of(file, scope, Kind.FACTORY)
    elif isinstance(parent, ast.arguments) and isinstance(function := parent_of(parent), Function):
        yield from (Name(name, file, function, Kind.ALIAS) for name, it in defaults_in(parent).items() if it is node)
    elif isinstance(parent, ast.Assign | ast.AnnAssign | ast.For | ast.comprehension):
        for target in parent.targets if isinstance(parent, ast.Assign) else [parent.target]:
            for it in target.elts if isinstance(target, ast.Tuple) else [target]:
                it = it.value if isinstance(it, ast.Subscript) else it
                yield Name(name_of(it), file, scope if isinstance(it, ast.Name) else None, Kind.ALIAS)


def _lambda_around(node: ast.AST) -> ast.Lambda | None:
    return next((it for it, child in ancestors_of(node) if isinstance(it, ast.Lambda) and child is it.body), None)


@functools.cache
def _locals_of(function: Function) -> set[str]:
    nodes = [
        it for it in ast.walk(function) if it is not function and hasattr(it, "lineno") and scopes_of(it)[0] is function
    ]
    names = {it.id for it in nodes if isinstance(it, ast.Name) and isinstance(it.ctx, ast.Store)}
    names |= {it.name for it in nodes if isinstance(it, Definition)} | {
        it.arg for it in ast.walk(function.args) if isinstance(it, ast.arg)
    }
    return names - {name for it in nodes if isinstance(it, ast.Global | ast.Nonlocal) for name in it.names}


def _is_self(node: ast.Attribute) -> bool:
    return isinstance(node.value, ast.Name | ast.Call) and name_of(node.value) in ("self", "cls", "super", "type")


def _is_builtin(call: ast.Call) -> bool:
    return name_of(call) == "sort" or (isinstance(call.func, ast.Name) and call.func.id in vars(builtins))


def _yields(function: Function) -> bool:
    return any(isinstance(it, ast.Yield | ast.YieldFrom) and scopes_of(it)[0] is function for it in ast.walk(function))


def _is_left_looping(function: Function, use: _Use) -> bool:
    """As by a pool's `submit`, or by `create_task`."""
    is_task = (
        isinstance(function, ast.AsyncFunctionDef)
        and use.runs
        and not isinstance(parent_of(parent_of(use.node)), ast.Await)
    )
    is_left = is_task or (use.taker is not None and not use.is_submitted and not _is_builtin(use.taker))
    return is_left


def _holders_in(file: File) -> Iterator[tuple[str, str]]:
    """The actors that take no edits, by their options."""
    for node in (it for it in ast.walk(file.tree) if isinstance(it, ast.keyword)):
        kind, call = _HOLDING.get((node.arg, getattr(node.value, "value", None))), parent_of(node)
        if kind and isinstance(call, ast.Call):
            owner = call.func.value if isinstance(call.func, ast.Attribute) and call.func.attr == "options" else None
            name = name_of(owner) if owner else getattr(parent_of(call), "name", "")
            if any(isinstance(it, ast.ClassDef) for it in file.by_word.get(name, ())) or name[:1].isupper():
                yield kind, name


def _keeps_nothing(file: File, decorator: ast.AST) -> bool:
    """Of one of the job's own."""
    return isinstance(decorator, Function) and not any(
        isinstance(it, ast.Global | ast.Nonlocal)
        or (isinstance(it, ast.Attribute | ast.Subscript) and isinstance(it.ctx, ast.Store))
        or (
            isinstance(it, ast.Name | ast.Attribute)
            and (file.is_foreign(it) or name_of(it) in (*_CACHES, "setdefault", "append"))
        )
        for it in ast.walk(decorator)
    )
