"""The customer's task rate on every node of a running cluster, and what losing machines does to it."""
