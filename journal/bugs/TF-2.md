# TF-2: under two targets, failures inside TLS were not counted

[TF-1](TF-1.md) has its cause, fix and test.
