"""Where code is told that it runs: its machine, process, thread and ports."""
