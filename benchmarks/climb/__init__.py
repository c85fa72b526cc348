"""Runs the rate and the main job on any list of hosts, with one node for each core that is used."""
