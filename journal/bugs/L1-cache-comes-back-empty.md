# L1: a `functools.cache` around a decorated function or a class came back empty

**How it showed.** After a node's death an actor had `[]` for five rewards that it had acknowledged, and nothing was said.

**Found by** the audit of `d39d859`.

**Cause.** A pickle cannot fill such a cache again, and simply left it out.

**Fix.** An actor that can reach one with anything in it has no pickle, and is saved by images.

**Tests.** `cached_closure_forgets.py`.

**Cost.** Images in place of pickles, for such actors.
