"""What a long run needs: old actors that come back, and memory and disk that stay level."""
