# R2751: each library that a worker loaded had all earlier ones searched again

**Found by** CI, in which a search of Tune that dies four times ran past its limit. The fix for [R1406](R1406-processors-counter-and-generator.md) had brought it.

**Cause.** The search for `rdtsc` began at the head of the loader's list whenever that had grown, and listed folders to find each library's package. So its time grew with the square of their number. It was a seventh of the samples in which that test's workers were busy.

**Fix.** It passes over those that it has done, unless some library has been unloaded since.

**Tests.** `test_a_library_that_takes_the_place_of_an_unloaded_one_is_searched` guards the new rule. No test fails for the time alone. A profile of the same search no longer shows it.

**Cost.** None.
