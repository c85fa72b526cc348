"""Drivers that load a cluster and keep a record. They need only its address and key, so they run on any machine."""
