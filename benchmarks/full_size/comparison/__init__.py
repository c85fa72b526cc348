"""The step that compares Upwell's modes and Ray, with one node on each host."""
