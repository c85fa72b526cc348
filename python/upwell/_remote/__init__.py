"""What `@remote` is built from: options, placement, and how an actor's methods are described and called."""
