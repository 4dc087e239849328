# TCL-3: a full disk freezes a router's or a gateway's endpoints

**Found by** a model tester, at c6735949.

**How it showed.** The caller's `--task-dir`, or the gateway's data folder, was full. After a good deploy of the callee on another host, every call got 503.

**Cause.** Endpoints reach the proxy only through a new file, which `Folder::describe` in the router writes. That is so even within the gateway's one process.

**Open.** No fix has been tried yet.

**Test.** `tcl-3-full-disk-freezes-endpoints.py` in `tests/known-bugs/moves` is expected to fail.
