# R170: copies of NumPy's global generator all drew the same numbers

**How it showed.** With no fault, four actors that deep-copied a SciPy distribution drew the same numbers. After their node's death they died in their replay.

**Found by** programs written to test the Python API.

**Cause.** The generator is seeded at its first use, and to copy or pickle it did not count as one. So the copy had the state of the node's template.

**Fix.** The instance's `get_state`, which every copy calls, seeds it first, as the module's did.

**Test.** `tests/bugs/randomness/copy_of_numpys_generator_is_not_seeded.py`.

**Cost.** A seeding for each step that makes such a copy. Not measured.
