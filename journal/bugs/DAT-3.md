# DAT-3: `volume list` called the source of a move unused

[DAT-2](DAT-2.md) has its cause, fix and test.
