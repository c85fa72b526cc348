"""Programs with nothing declared, each struck on a cluster of its own. See chaos/README.md."""
