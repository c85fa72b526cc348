"""SQLite's connections and statements."""
