"""Workloads of other shapes than the main job, so that speed does not depend on one."""
