# G7720: wheel in py modules needs its neighbour

**Found by** a tester. ERROR, with no fault. A lab sends two private wheels in `py_modules`, and one needs the other. The need is now given to pip, which looks for it in an index. It fails. So does a need that a folder in `py_modules` meets. Right: the wheel that was sent is used, and no index is asked. In the control neither wheel needs anything.

**Fix.** This came from installing what such a wheel requires. A need that another of the `py_modules` names is left out.

**Test.** `tests/bugs/packages/wheel_in_py_modules_needs_its_neighbour.py`.
