# X2: `upwell node` took a stranger's key, folder and links

A key that another user had planted opened the cluster, and a link called `id.draft` had the node overwrite any file of its
user's. Only `upwell up` looked at who owned a folder.

**Found by** the audit of `d39d859`.

`upwell_link::private` now opens every key and folder. It refuses one whose descriptor belongs to neither this user nor root, a
folder with an entry of another user's, and a path that leads through anything which another user owns in a folder that all may
write to. The path is checked before anything is made. At first it missed another user's link in a folder that only a group may
write to.

Tests: `node_takes_strangers_key.py`, `node_follows_strangers_symlink.py` and `colleagues_link_redirects_a_write.py` in
`tests/bugs/security`, and those in `crates/link/src/private.rs`.

Cost: a colleague's key file must be copied before use, and a folder inside a colleague's `/tmp/project` is refused.
To a replay by a user who is not root, root's folders look like another user's. So it refuses to unpack a `runtime_env` below one that root has made in `/tmp`.
