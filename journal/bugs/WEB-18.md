# WEB-18: the dashboard understated a tail

[USR-5](USR-5.md) has its cause, fix and test.
