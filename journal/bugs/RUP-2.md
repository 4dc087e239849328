# RUP-2

See [RUP-1](RUP-1.md).
