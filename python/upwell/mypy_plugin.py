"""Has mypy check calls to actors. Turn it on with `plugins = ["upwell.mypy_plugin"]`.

Tasks need no plugin. But no type can say "the methods of this class, each made remote", and mypy takes no notice of
what a class's decorator returns.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

from mypy.nodes import MypyFile, TypeInfo
from mypy.plugin import AttributeContext, ClassDefContext, Plugin
from mypy.plugins.common import add_attribute_to_class
from mypy.subtypes import find_member
from mypy.types import AnyType, CallableType, Instance, Type, TypeOfAny, get_proper_type

_HANDLE = "upwell.actor.ActorHandle"
_ADDED_TO_CLASSES = "remote", "options"
_STREAMS = "typing.Iterator", "typing.Generator", "typing.AsyncIterator", "typing.AsyncGenerator"
_IMPORT_PRIORITY = 10


class _Actors(Plugin):
    def get_additional_deps(self, file: MypyFile) -> list[tuple[int, str, int]]:
        return [(_IMPORT_PRIORITY, "upwell._typed", -1)] if file.fullname == "upwell" else []

    def get_class_decorator_hook(self, fullname: str) -> Callable[[ClassDefContext], None] | None:
        return _mark_actor_class if fullname == "upwell._decorator.remote" else None

    def get_class_attribute_hook(self, fullname: str) -> Callable[[AttributeContext], Type] | None:
        name = fullname.rpartition(".")[2]
        return functools.partial(self._member_of_class, name) if name in _ADDED_TO_CLASSES else None

    def get_attribute_hook(self, fullname: str) -> Callable[[AttributeContext], Type] | None:
        owner, _, name = fullname.rpartition(".")
        return functools.partial(self._member_of_handle, name) if owner == _HANDLE and name[0] != "_" else None

    def _member_of_class(self, name: str, context: AttributeContext) -> Type:
        constructor = context.type
        if not isinstance(constructor, CallableType) or "upwell" not in constructor.type_object().metadata:
            return context.default_attr_type
        handle = self._instance(_HANDLE, constructor.ret_type)
        typed = self._instance("upwell._typed.Class", self._returning(handle, constructor))
        return find_member(name, typed, typed) or context.default_attr_type

    def _member_of_handle(self, name: str, context: AttributeContext) -> Type:
        actor = get_proper_type(context.type.args[0]) if isinstance(context.type, Instance) else None
        if not isinstance(actor, Instance):
            return context.default_attr_type
        method = get_proper_type(find_member(name, actor, actor))
        if method is None:
            context.api.fail(f'The actor class "{actor.type.name}" has no method "{name}"', context.context)
        if not isinstance(method, CallableType):
            return context.default_attr_type
        return self._instance("upwell._typed.Method", self._returning(self._ref_to(method.ret_type), method))

    def _ref_to(self, returned: Type) -> Type:
        result = get_proper_type(returned)
        if isinstance(result, Instance) and result.type.fullname == "typing.Coroutine":
            return self._ref_to(result.args[-1])
        if isinstance(result, Instance) and result.type.fullname in _STREAMS:
            return self._instance("upwell._core.generators.ObjectRefGenerator", result.args[0])
        # That is also what `@method(num_returns=...)` leaves, which may stand for several refs.
        return result if isinstance(result, AnyType) else self._instance("upwell._native.ObjectRef", result)

    def _returning(self, result: Type, signature: CallableType) -> CallableType:
        parameters = signature.arg_types, signature.arg_kinds, signature.arg_names
        return CallableType(*parameters, result, self._instance("builtins.function"), variables=signature.variables)

    def _instance(self, fullname: str, *arguments: Type) -> Instance:
        symbol = self.lookup_fully_qualified(fullname)
        assert symbol and isinstance(symbol.node, TypeInfo)
        return Instance(symbol.node, list(arguments))


def _mark_actor_class(context: ClassDefContext) -> None:
    context.cls.info.metadata["upwell"] = {}
    for name in _ADDED_TO_CLASSES:
        if name not in context.cls.info.names:
            add_attribute_to_class(context.api, context.cls, name, AnyType(TypeOfAny.special_form))


def plugin(_version: str) -> Any:
    return _Actors
