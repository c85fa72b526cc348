"""What comes before a worker runs any code: its fork server, and the files that it must unpack."""
