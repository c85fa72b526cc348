# O423: a private node did not wait for `__ray_shutdown__` and `__del__`

**How it showed.** What those hooks were to write was lost when a script ended, with no failure at all.

**Found by** a reading of the documents.

**Fix.** A private node that is told to end waits for the hooks, as long as a cluster would. An actor that has hooks and is still in a call is given two seconds to get to them, since its call may never end.

**Test.** `membership/private_node_skips_hooks.py`.

**Cost.** A script with such actors ends a tenth of a second later, or two seconds if one is busy or held in a cycle.
