"""The main job at full size, through deaths and a partition, and the rate."""
