# SPEC-7: systemd before 254 could not restart the agent while tasks ran

[SPEC-1](SPEC-1.md) has its cause, fix and test.
