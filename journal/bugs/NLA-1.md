# NLA-1: an automatic rollback installs a route that was held back

**Found by** a model tester.

**How it showed.** A rollback held back a route that another job had. That job was stopped, and a deploy of the first failed. The automatic rollback took the route, and the live host name gave 404.

**Cause.** A good version records the routes of its file, not those that were in force.

**Fixed** with [LCL-2](LCL-2.md).
