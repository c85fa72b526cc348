"""What the programs share: machines of several kinds, ways to kill them, and ways to wait for an answer.

Most modules import `harness`, which starts the program anew in its namespaces. Those that workers import say so.
"""
