# CK-14: `report` had fewer requests than the windows

[CK-12](CK-12.md) has its cause, fix and test.
