"""The common ways of using the API, each timed by itself."""
