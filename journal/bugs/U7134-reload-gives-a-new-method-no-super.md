# U7134: reload gives a new method no super

**Found by** a tester of 0.3.0. ERROR, with no fault. A paused job is mended by overriding a method in a subclass. The new method calls `super()`. Seen: the command says that the job goes on, and the call raises `RuntimeError: super(): __class__ cell not found`. From reading, a new method's private names (`self.__x`) are not mangled either. Right: the job ends with the mended value. In the control the new method names its base.

**Cause.** A new method was compiled outside any class.

**Fix.** It is compiled in a class's body, whose `__class__` cell is given the existing class.

**Test.** `tests/bugs/mending/reload_gives_a_new_method_no_super.py`.
