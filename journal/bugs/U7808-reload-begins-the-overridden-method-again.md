# U7808: reload begins the overridden method again

**Found by** a tester. WRONG, silent, no fault. An actor's inherited method raises. The mend gives the actor's class a method that overrides it. `resume --reload` accepts that, and later calls run the new method, but the failed call begins again in the base's. In the control the class has had its own method all along, and its body is edited.

**Cause.** A call looked its method up before it took the edits, and only once.

**Fix.** Each attempt looks it up afterwards.

**Test.** `tests/bugs/mending/reload_begins_the_overridden_method_again.py`.
