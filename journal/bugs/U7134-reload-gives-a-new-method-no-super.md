# U7134: reload gives a new method no super

**Found by** a tester of 0.3.0. ERROR, with no fault. A paused job is mended by overriding a method in a subclass. The new method calls `super()`. Seen: the command says that the job goes on, and the call raises `RuntimeError: super(): __class__ cell not found`. From reading, a new method's private names (`self.__x`) are not mangled either. Right: the job ends with the mended value. In the control the new method names its base.

**Cause, from reading.** _worker/steps/edited_file.py:86 runs a class's new statements as a module, outside any `class`.

**Fix.** None yet. The tester proposed: compile them inside a class of that name, and fill `__class__` with the living class. In the control the new method names its base.

**Test.** `tests/bugs/mending/reload_gives_a_new_method_no_super.py`.
