# GFI-9: the fix of XCA-4 missed some scripts

**Found by** a model tester.

See [GFI-2](GFI-2.md).
