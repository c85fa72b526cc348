# K13: an actor whose overlapping calls read a socket dies in its replay

## Still open

What it receives is not recorded ([F12](F12-other-clients.md)), so its replay asks again, and is ended if the answers or their order differ. It is warned when it first reads one. The test is
`async_actor_talks_on_a_socket.py`.

A plain actor is safe because a checkpoint goes with the reply. Here other calls are in the middle of their own conversations, and no checkpoint can hold a connection that is in use. Replies would have to wait
for a lull, which never comes if one call waits for what another's reply sets off.
