"""Carries out a node's orders: runs tasks, constructors and calls."""
