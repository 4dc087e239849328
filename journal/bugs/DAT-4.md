# DAT-4: a repeated move was not compared once the copy had been accepted

[DAT-2](DAT-2.md) has its cause, fix and test.
