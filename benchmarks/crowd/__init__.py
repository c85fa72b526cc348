"""What a node costs in a crowd of real ones."""
