"""What a type checker sees `@remote` return. These classes do not exist at run time.

`_Call` is the signature of `.remote()`. Python's types cannot say "any argument may be a ref", so that is spelt out
for the first four that are given by position.
"""

from collections.abc import Callable, Iterator
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, TypeAlias, TypeVar, overload

from typing_extensions import Self

from upwell._core.generators import ObjectRefGenerator
from upwell._native import ObjectRef
from upwell.actor import ActorClass, ActorHandle, ActorMethod
from upwell.remote_function import RemoteFunction

_Call = TypeVar("_Call", covariant=True)
_P = ParamSpec("_P")
_R = TypeVar("_R")
_T = TypeVar("_T")
_A = TypeVar("_A")
_B = TypeVar("_B")
_C = TypeVar("_C")
_D = TypeVar("_D")
_OrRef: TypeAlias = _T | ObjectRef[_T]

class Submits(Generic[_Call]):
    @overload
    def remote(self: Submits[Callable[_P, _R]], /, *args: _P.args, **kwargs: _P.kwargs) -> _R: ...
    @overload
    def remote(
        self: Submits[Callable[Concatenate[_A, _P], _R]], a: _OrRef[_A], /, *args: _P.args, **kwargs: _P.kwargs
    ) -> _R: ...
    @overload
    def remote(
        self: Submits[Callable[Concatenate[_A, _B, _P], _R]],
        a: _OrRef[_A],
        b: _OrRef[_B],
        /,
        *args: _P.args,
        **kwargs: _P.kwargs,
    ) -> _R: ...
    @overload
    def remote(
        self: Submits[Callable[Concatenate[_A, _B, _C, _P], _R]],
        a: _OrRef[_A],
        b: _OrRef[_B],
        c: _OrRef[_C],
        /,
        *args: _P.args,
        **kwargs: _P.kwargs,
    ) -> _R: ...
    @overload
    def remote(
        self: Submits[Callable[Concatenate[_A, _B, _C, _D, _P], _R]],
        a: _OrRef[_A],
        b: _OrRef[_B],
        c: _OrRef[_C],
        d: _OrRef[_D],
        /,
        *args: _P.args,
        **kwargs: _P.kwargs,
    ) -> _R: ...

class Function(Submits[_Call], RemoteFunction):
    @overload
    def options(
        self: Function[Callable[_P, Any]], *, num_returns: int | str, **options: Any
    ) -> Function[Callable[_P, Any]]: ...
    @overload
    def options(self, **options: Any) -> Self: ...

class Method(Submits[_Call], ActorMethod):
    @overload
    def options(
        self: Method[Callable[_P, Any]], *, num_returns: int | str, **options: Any
    ) -> Method[Callable[_P, Any]]: ...
    @overload
    def options(self, **options: Any) -> Self: ...

class Class(Submits[_Call], ActorClass[Any]):
    def options(self, **options: Any) -> Self: ...

class Constructs(Protocol[_P, _Call]):
    """A class, with its constructor's parameters."""

    def __call__(self, *args: _P.args, **kwargs: _P.kwargs) -> _Call: ...
    def mro(self) -> list[type]: ...

class UnpackingDecorator(Protocol):
    def __call__(self, target: Callable[_P, Any], /) -> Function[Callable[_P, Any]]: ...

class Decorator(Protocol):
    @overload
    def __call__(self, target: Constructs[_P, _T], /) -> Class[Callable[_P, ActorHandle[_T]]]: ...  # type: ignore[overload-overlap]
    @overload
    def __call__(self, target: Callable[_P, Iterator[_T]], /) -> Function[Callable[_P, ObjectRefGenerator[_T]]]: ...  # type: ignore[overload-overlap]
    @overload
    def __call__(self, target: Callable[_P, _T], /) -> Function[Callable[_P, ObjectRef[_T]]]: ...
