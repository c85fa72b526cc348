# Which pickles to trust

**Problem.** A pickle that saves and loads may still be wrong. A library's `__getstate__` dropped a model that had been built, and
the restored actor raised. PyBullet keeps its world in C, so its actor pickled as two integers and came back empty. Replaying either
from its constructor would have been right.

## Hooks

**Options.**
- *Refuse any class with a hook that is not known.* Right, but a `__getstate__` that drops a lock is common, and each would cost
  its actor all its checkpoints.
- *Load every checkpoint, and compare it with the actor.* It doubles the cost, runs `__setstate__` and `__del__` beside the living
  actor, and cannot tell a dropped cache from a dropped model. Not built.
- *Do without the hook.* An object of pure Python is its attributes. Once locks and files could be saved, few hooks had a reason left.

**Chosen.** The last. Such a pickle runs none of the class's code as it loads, so it also cannot fail to load. A hook is used only
where an attribute cannot be saved, where the class is built on a native one, or where it looks its instance up by a function of its
own. Then whatever it leaves out is saved beside it, and it is tried once in a fork, which may not truncate or remove files. An
attribute that it merely drops is accepted only if it is a connection to something elsewhere. A generator that `__setstate__` makes
again has the right type and the wrong position.

The plan was to pass over the hooks of the actor's own class too. But one of our own benchmarks uses `__setstate__` to learn that it has
been restored, and nothing else ever pickles an actor. So those run, and the attributes are put back directly if they raise.

The price is that a large cache which a `__getstate__` drops is now saved.

## Native code

Nothing outside a library tells whether it keeps state. Watching its static data would miss what hangs from a pointer that was set at
import, and would take every lazily bound symbol for state. So there is a list of packages that are known, and any other extension or
`ctypes` library stops checkpoints.

Asking which extensions are *loaded* would have been simplest. But a module that imports PyBullet for its simulators often defines the
parameter server too. So the question is which the actor's code can *reach*: from its class, the classes in its state and the functions
in its arguments, by the names in their instructions. Those must be read as instructions, since `import pybullet as p` and `self.p` have
the same name. The real PyBullet was tried by hand, directly and through `BulletClient`. The tests compile a stand-in of six lines.

## Tensors

A kept `loss` used to stop checkpoints, for the sake of its graph. Now the graph is searched for a node whose saved values a `backward()`
has freed. If there is one, no second `backward()` could succeed, and the tensor comes back with a graph that is spent in the same way.
