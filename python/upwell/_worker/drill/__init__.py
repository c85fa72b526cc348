"""`upwell run --drill`: kills workers and nodes under a program, and reports what did not come back exactly.

The workers choose the moments, since only they know when a kill would prove something: see `probe`. The command starts
their cluster, kills the nodes that they ask it to, and judges by what they have written in the `logbook`.
"""

VARIABLE = "UPWELL_DRILL"
"""Names the logbook's folder. Only the nodes of a drill's own cluster have it."""
