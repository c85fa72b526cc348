"""Classes that run as actors, and the handles through which they are called.

An actor is saved by snapshots of its whole process. One that asks for pickles, or has a GPU, is saved as its
instance, the globals and class attributes of your own code, the global generators, and what it has done to its process.

To be pickled, a class can define `__upwell_save__(self)`, which returns something that pickles, and
`__upwell_restore__(self, saved)`, which is called on a blank instance in place of `__init__`. Or it can name packages
whose native code keeps no state: `__upwell_stateless__ = ["fastmath"]`. `testing.check_replay` finds mistakes.
"""

from __future__ import annotations

import contextlib
import functools
import inspect
import pickle
import time
import types
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any, Generic, NoReturn, ParamSpec, TypeVar, overload

from upwell._core import child_notes, class_changes, environments, names, pauses
from upwell._core.code import Code
from upwell._core.ids import ActorID
from upwell._core.process import Engine, attached, process, thread
from upwell._core.ray_libraries import has_own_recovery, is_library_calling
from upwell._core.sources.storing import attached_for_new_job
from upwell._core.submission import Remote, pack
from upwell._core.weak import WeakRef, strong
from upwell._native import ObjectRef, Recorder
from upwell._remote import extras, option_parsing, placement
from upwell._remote.interface import METHOD_OPTIONS, ActorExit, ActorSettings, Interface, as_in_0_2, decode
from upwell._remote.method import ActorMethod as ActorMethod
from upwell._remote.method import LimitedMethod, PendingCalls
from upwell.exceptions import ActorAlreadyExistsError

if TYPE_CHECKING:
    import typing_extensions

    _Instance = typing_extensions.TypeVar("_Instance", covariant=True, default=Any)
else:
    _Instance = TypeVar("_Instance", covariant=True)

_P = ParamSpec("_P")
_Function = TypeVar("_Function", bound=Callable[..., Any])

_PAUSES_FOR_A_NAME_S = [0.001 * 2**doublings for doublings in range(15)]

_actor_launch_hook: Callable[..., None] | None = None

_LAST_CALLS_S = 30.0


class ActorClassInheritanceException(TypeError):
    """Only a plain class can be inherited from."""


class ActorClass(Remote, Generic[_Instance]):
    """What `@remote` makes of a class."""

    def __init__(self, code: Code, options: option_parsing.Options, interface: bytes | None = None) -> None:
        cls = code.target
        if hasattr(cls, "__upwell_save__") != hasattr(cls, "__upwell_restore__"):
            raise TypeError(f"{cls.__name__} must define both __upwell_save__ and __upwell_restore__, or neither.")
        self.__name__ = cls.__name__
        self.__doc__ = cls.__doc__
        self._code = code
        self._options = options
        self._interface = interface or Interface.of(cls).encoded

    def remote(self, /, *args: Any, **kwargs: Any) -> ActorHandle:
        """Creates an actor. It lives until no handle to it is left and its calls have run, or until it is killed."""
        decode(self._interface).methods["__init__"].signature.check(args, kwargs)
        options = self._options
        if not options.get("get_if_exists"):
            return self._create(args, kwargs)
        if "name" not in options:
            raise ValueError("The actor name must be specified to use `get_if_exists`.")
        pauses_s = iter(_PAUSES_FOR_A_NAME_S)
        while True:  # Others may create it, or kill it, between our two steps.
            if existing := _look_up(options["name"], options.get("namespace"), will_claim=True):
                # Its name is freed a little after its last handle has gone, and ours may be too late, or not count yet.
                failure = attached().session.ping(strong(existing._upwell_actor))
                if not (failure and failure.kind == "ActorDied" and (pause_s := next(pauses_s, None))):
                    return existing
                time.sleep(pause_s)
                continue
            with contextlib.suppress(ActorAlreadyExistsError):
                return self._create(args, kwargs)

    def options(self, **options: Any) -> ActorClass:
        """The same class with some of the options of `@remote` changed."""
        return ActorClass(self._code, option_parsing.ACTOR.merge(self._options, options), self._interface)

    def _create(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> ActorHandle:
        attachment, options = attached_for_new_job(), self._options
        if "recovery" not in options and has_own_recovery(self._code.target) and is_library_calling():
            options = options | {"recovery": "restart"}
            is_of_run = process.script and process.script.live_runs and not Recorder.is_recording()
            if watch := names.before_librarys_actor:
                watch()
            if (is_of_run or watch) and not (options.get("name") or options.get("lifetime")):
                options["name"] = names.for_library()
        is_detached = options.get("lifetime") == "detached"
        if is_detached and attachment.program.mark:
            attachment = attachment._replace(program=attachment.program.changed(mark=0, is_detached_from_job=True))
        name, deterministic = options.get("name"), options.get("deterministic", False)
        if process.mender and (is_detached or deterministic):
            process.mender.note_holder(pauses.DETACHED if is_detached else pauses.DETERMINISTIC, self.__name__)
        concurrency = extras.concurrency_of(options, decode(self._interface).is_async)
        placed = placement.place_actor(self.__name__, options, attachment)
        if _actor_launch_hook:
            placement.tell_launch_hook(_actor_launch_hook, self._code.target, placed)
        on_divergence = options.get("on_divergence", attachment.program.on_divergence)

        def describe(of_class: Interface) -> tuple[bytes, Any, tuple[Any, list[ObjectRef[Any]]]]:
            interface = of_class.encode_for(options, concurrency, bool(name or placed.resources))
            listing = pickle.dumps((interface, deterministic, is_detached))
            template = process.engine.Template.actor(
                self.__name__,
                self._code.ref(placed.attachment),
                self._code.fingerprint_in(placed.attachment),
                placed.resources,
                placed.constraints,
                environments.tenant_of(placed.attachment.program),
                extras.crashes_in_a_row(options),
                on_divergence,
                deterministic,
                (names.key(names.ACTOR, name, options.get("namespace")), listing) if name else None,
                is_detached,
            )
            template = extras.for_actor(template, options, self._code.target, concurrency)
            checkpoint = options.get("checkpoint") or "auto"
            settings = ActorSettings(interface, deterministic, name, checkpoint, concurrency, "max_restarts" in options)
            settings = settings._replace(
                keeps_no_history=extras.keeps_no_history(options), must_be_exact=on_divergence == "fail"
            )
            return interface, template, pack(self.__name__, (settings, *args), kwargs)

        interface, template, call = describe(decode(self._interface))
        if process.is_worker and (former := as_in_0_2(self._code.target)):
            _, former_template, (former_args, _) = as_recorded = describe(former)
            if process.engine.Caller(attachment.session).is_next_in_history(former_template, former_args):
                interface, template, call = as_recorded
        actor, claim = attachment.session.submit(template, *call)
        if claim is not None and not names.is_won(claim):
            raise ActorAlreadyExistsError(
                f"The name {name} (namespace={options.get('namespace')}) is already taken. "
                "Use another, or get the existing actor with get_actor(). If the program that made it has died with "
                "its machine, `upwell list actors` shows it and `upwell stop ID` ends it."
            )
        if name and not is_detached and process.is_script and thread.run and not is_library_calling():
            namespace = options.get("namespace") or attachment.program.namespace
            process.leftovers.append(functools.partial(_end_if_named, name, namespace, actor._id))
        if process.is_worker and not (process.actor or process.is_script):
            class_changes.created_actors.append(actor._id)
        if child_notes.command and not is_detached:
            child_notes.own_actors.add(actor._id)
        return ActorHandle(actor, interface, deterministic)

    @property
    def __ray_actor_class__(self) -> Any:
        """The plain class."""
        return self._code.target

    @property
    def __ray_metadata__(self) -> types.SimpleNamespace:
        """Where libraries look for the plain class and its name."""
        return types.SimpleNamespace(modified_class=self._code.target, class_name=self.__name__)

    @property
    def _default_options(self) -> option_parsing.Options:
        return dict(self._options)

    def __getattr__(self, name: str) -> Any:
        """The plain class's constants and static methods."""
        if name.startswith("__") or "_code" not in vars(self):
            raise AttributeError(name)
        found = getattr(self._code.target, name)
        # Were a method to be found by its name, it would be pickled as that name. A worker would then import it, and
        # its `super()` and its globals would be those of another copy of the class.
        return _copy_of(found) if inspect.isfunction(found) else found

    def __dir__(self) -> Iterable[str]:
        return {*super().__dir__(), *(name for name in dir(self._code.target) if not name.startswith("__"))}

    def __call__(self, /, *args: Any, **kwargs: Any) -> NoReturn:
        name = self.__name__
        raise TypeError(f"Actors cannot be instantiated directly. Instead of '{name}()', use '{name}.remote()'.")

    def __mro_entries__(self, bases: tuple[Any, ...]) -> NoReturn:
        raise ActorClassInheritanceException(
            f"Inheriting from the actor class {self.__name__} is not supported. "
            "Inherit from a plain class, and apply @remote to the subclass."
        )

    def __repr__(self) -> str:
        return f"ActorClass({self.__name__})"


def _copy_of(function: types.FunctionType) -> Callable[..., Any]:
    copy = types.FunctionType(
        function.__code__, function.__globals__, None, function.__defaults__, function.__closure__
    )
    copy.__kwdefaults__ = function.__kwdefaults__
    return functools.update_wrapper(copy, function)


class ActorHandle(Generic[_Instance]):
    """Calls an actor, as in `handle.method.remote()`, and keeps it alive. It can be passed around like any value."""

    # These names are unlike any that a user's method might have.
    def __init__(self, actor: ObjectRef[Any] | WeakRef, interface: bytes, deterministic: bool) -> None:
        self._upwell_actor = actor
        if child_notes.command:
            child_notes.note_handle(actor._id)
        self._upwell_interface = decode(interface)
        self._upwell_deterministic = deterministic
        limit = self._upwell_interface.options.get("max_pending_calls", -1)
        self._upwell_pending = PendingCalls(limit) if limit > 0 else None
        if process.is_worker and type(actor) is ObjectRef and "is_scarce" in self._upwell_interface.options:
            actor._mark_scarce()

    def __getattr__(self, name: str) -> ActorMethod:
        interface = self._upwell_interface
        if name not in interface.methods:
            raise AttributeError(f"The actor class '{interface.class_name}' has no method '{name}'")
        parts = self._upwell_actor, name, interface.methods[name], interface.options, self._upwell_deterministic
        found = LimitedMethod(self._upwell_pending, *parts) if self._upwell_pending else ActorMethod(*parts)
        vars(self)[name] = found
        return found

    @property
    def _actor_id(self) -> ActorID:
        """Under the name by which Ray's users reach it."""
        return ActorID(self._upwell_actor._id)

    _ray_actor_id = _actor_id

    def __dir__(self) -> Iterable[str]:
        return self._upwell_interface.methods

    def __reduce__(self) -> tuple[Any, ...]:
        return ActorHandle, (self._upwell_actor, self._upwell_interface.encoded, self._upwell_deterministic)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ActorHandle) and self._upwell_actor._id == other._upwell_actor._id

    def __hash__(self) -> int:
        return hash(self._upwell_actor._id)

    def __repr__(self) -> str:
        return f"Actor({self._upwell_interface.class_name}, {self._actor_id.hex()})"


ActorProxy = ActorHandle


@overload
def method(function: _Function, /) -> _Function: ...
@overload
def method(*, num_returns: int | str, **options: Any) -> Callable[[Callable[_P, Any]], Callable[_P, Any]]: ...
@overload
def method(**options: Any) -> Callable[[_Function], _Function]: ...
def method(*functions: Any, **options: Any) -> Any:
    """Sets a method's options in its class: `@method(num_returns=2)`. They are those of `ActorMethod.options`."""
    if len(functions) > 1 or (functions and (options or not callable(functions[0]))):
        raise AssertionError("The @method decorator must be applied to a method, or be given only keyword arguments.")
    if unknown := options.keys() - option_parsing.METHOD.checks.keys():
        raise AssertionError(
            f"Unexpected keyword argument to @method: {unknown.pop()!r}. "
            f"The supported keyword arguments are {sorted(option_parsing.METHOD.checks)}."
        )
    checked = extras.portable(option_parsing.METHOD.merge({}, options))

    def annotate(function: _Function) -> _Function:
        setattr(getattr(function, "__func__", function), METHOD_OPTIONS, checked)
        return function

    return annotate(*functions) if functions else annotate


def get_actor(name: str, namespace: str | None = None) -> ActorHandle:
    """A handle to the living actor that was created with this name, by default in the caller's own namespace.

    In a driver this handle does not keep the actor alive. A task or an actor that has it does.
    """
    if not name:
        raise ValueError("Please supply a non-empty value to get_actor.")
    option_parsing.ACTOR.merge({}, {"name": name, "namespace": namespace})
    if found := _look_up(name, namespace):
        return found
    raise ValueError(
        f"Failed to look up actor with name {name!r}. It was never created, has died, or is in another namespace."
    )


def _end_if_named(name: str, namespace: str, identity: bytes) -> None:
    """It first has a while to answer its calls, of which one may be endless."""
    if (found := _look_up(name, namespace)) and strong(found._upwell_actor)._id == identity:
        attached().session.get([found.__ray_terminate__.remote()], _LAST_CALLS_S)
        kill(found)  # That returns only once the name is free.


def kill(actor: ActorHandle, *, no_restart: bool = True) -> None:
    """Ends an actor at once, with no clean-up. Its running, queued and later calls raise `RayActorError`.

    With `no_restart=False` only its process is ended, and it recovers as from a crash.
    """
    if not isinstance(actor, ActorHandle):
        raise ValueError(f"kill() only supported for actors. For tasks, try cancel(). Got: {type(actor)}.")
    session = attached().session
    session.get([session.kill(strong(actor._upwell_actor), not no_restart)], None)


def exit_actor() -> NoReturn:
    """Ends the calling actor for good. This call and all later ones raise `RayActorError`.

    First any calls that overlap this one get ten seconds to finish, and then its `__ray_shutdown__` method runs, as it
    does when the actor's last handle is dropped.
    """
    if process.actor is None:
        raise TypeError("exit_actor API is called on a non-actor worker. Call it inside a method of an actor.")
    process.actor.begin_exit()
    raise ActorExit


def _look_up(name: str, namespace: str | None, will_claim: bool = False) -> ActorHandle | None:
    found = names.look_up(names.key(names.ACTOR, name, namespace))
    if not found:
        return None
    actor, (interface, deterministic, is_detached) = found
    # Whoever might have made the actor owns it as much as its maker does, and a worker's replay may need it.
    holds = will_claim or is_detached or process.is_worker or process.engine is not Engine
    return ActorHandle(actor if holds else WeakRef(actor._id), interface, deterministic)
