# G2455: a spawned child's enum was unequal to its parent's in an actor

**Found by** the tester of the fix for [G1705](G1705-spawned-child-names-its-script.md).

**Cause.** A class's ID names its family of processes. A submitted script had none, and a child that began before its parent's `init` drew one of its own.

**Fix.** A script is given one as it is submitted. Scripts of earlier releases keep their IDs.

**Test.** `processes/spawned_childs_enum_differs_in_workers.py`.

## The earlier child, and forks

To take the family from the key that `multiprocessing` gives every child was tried and undone: separate trials of one launcher then shared one class (`libraries/sibling_trials_share_one_class.py`).

Families had also brought that to the forks of a launcher which had connected, where 0.2.0 was right (`processes/forks_of_a_driver_share_one_class.py`).

| Option | Outcome |
|---|---|
| One ID for each tree of processes | Trials that each set `Config.lr` take one another's |
| An ID from the class's contents at its first pickle | The same, if each trial first sends code and then sets the rate. Not built |
| **One ID for the tree if the class holds no data** | An enum, or a dataclass with no defaults, is one class everywhere (`processes/earlier_childs_enum_differs_in_workers.py`). There is nothing for trials to set apart |

Any other class keeps its family's ID, and a fork founds a family of its own. So in a fork or an earlier child it is another class than the parent's, unless the parent had sent it before the fork. That is so in Ray too. One class cannot both have each trial's attributes and pass `isinstance` for all.
