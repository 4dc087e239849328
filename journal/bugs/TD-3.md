# TD-3: a private `/tmp` hid a folder of the job's group

[TD-1](TD-1.md) has its cause, fix and test.
