"""What a sick machine, a shortage or a backlog costs everybody else. See README.md."""
