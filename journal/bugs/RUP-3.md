# RUP-3

See [RUP-1](RUP-1.md).
