# TF-3: earlier late answers hid failures inside TLS

[TF-1](TF-1.md) has its cause, fix and test.
