# X7: the dashboard's token was on a command line

`upwell dashboard` gave the browser its link as an argument, which every user can read. Now it writes a page that leads to the
link, in a private folder, and gives the browser that.

**Found by** the audit of `d39d859`.

Test: `tests/bugs/security/dashboard_token_on_command_line.py`.

Cost: a browser that is confined and cannot read the temporary folder needs the link that is printed.
