# GFI-4: the fix of XCA-4 refused correct scripts

**Found by** a model tester.

See [GFI-2](GFI-2.md).
